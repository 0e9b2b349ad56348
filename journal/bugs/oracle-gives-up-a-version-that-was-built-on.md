# The oracle took a version for given up, though the heirs had its successor

**Fixed.** A fault of the test. Found by seed 8000000776, at `567090cb` and still at `32d6c425`.

**How it showed.** "update 365 (add u0) finds …+1, which a recovery has given up".

**The trace.** That add made version +1, a put-if-absent failed on it, and another add made +2 of it. The two totals differ by just the second add's amount.
The shard lost its majority before those calls had been answered. The heirs inherited +2, and 15 ms after the recovery the first two calls ended with +1.
That is right: they were under way all along, and the inherited value includes the add once.

**Cause.** The oracle counted every version that no heir held as given up, even one that the heirs' version was made from.

**Fix.** Such a version may be found by calls that began before the recovery, if an unbroken run of updates leads from it to an inherited one. For a later call, or any other version, the check is as it was.

A first fix allowed only the update that had made the version. The same seed then failed on the put-if-absent.
