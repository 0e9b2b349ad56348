# Before Linux 4.19, a connection refuses every write after a freeze

**Fixed.** Failed calls. Found by an outside reader, who zeroed the field.

**How it showed.** After its server had frozen for a second, a Redis connection refused every write for the 20 s that the trial lasted.

**Cause.** Input that waits out a freeze stays in doubt until the server has answered. That was judged by `bytes_sent` of `TCP_INFO`, which Linux has had only since 4.19. An older kernel leaves it zero.

**Fix.** Every use only asked whether anything had been sent since some moment. `data_segs_out` answers that too, and came in 4.6, with two other fields that the package needs.
On a kernel that counts no segments, input is never put in doubt, so a write that has waited out a freeze can land there. The documents now name 4.6.

**Test.** `TestOnAnOldKernelAFreezeStopsNoLaterWrite` zeroes the fields. Nothing has run on a real kernel of that age.
