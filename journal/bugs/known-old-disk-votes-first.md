# An old disk voted before it had caught up

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** After a power cut one disk came back a write short. With all three servers up, 183 reads in 4 s returned the value from before that write.

**Cause.** A restarted copy woke first, and was then queued for anti-entropy. The ledgers, which are saved every 2 s, had not seen the lost commit.

**Fix.** The copy [stays muted until it has caught up](../old-disks.md). Muted copies answer each other, so that a whole cluster can restart.

**Cost.** After a reboot a server [votes a little later](../old-disks.md#what-it-costs).

**Tests.** `TestAnOldDiskCatchesUpBeforeAnyRead`; `TestOldDisk` and `TestRecall` in `spec`; the planted bug "an old disk votes without catching up".
