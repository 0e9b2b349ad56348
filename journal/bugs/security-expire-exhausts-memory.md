# One token took every server past 2 GiB with changes of expiry

**Fixed.** Security. Found by the outside review.

**How it showed.** A token wrote 400 values of 1 MiB, and kept changing their expiry, within its rate of requests. Every server passed 2 GiB in seconds.

**Cause, fix and cost.** As for [the disks](store-expire-fills-disks.md): each change counted as zero bytes, and is now charged for its value at its coordinator. In the same attack, no server passed 420 MB.

The token itself [is charged too](expiry-escapes-byte-rate.md).

**Test.** `TestChangesOfExpiryCannotExhaustMemory` in `test/security`, with `-full`.
