# An old disk beside a paused peer lost an acknowledged write

**Fixed.** Lost data. Found by the outside review.

**How it showed.** Servers a and b had a write that c had missed. Then b restarted on an old disk while a was paused for 7 s. The other two served the old value and replaced a, which gave up the only right copy.

**Cause.** A restarted server counted its own disk in the quorum that checked it, and stopped waiting for a member after one failed dial.

**Fix.** A disk that its witness can't prove [catches up from every other member](../old-disks.md), with no timeout.

**Cost.** A reboot beside a member that is gone for good [needs an operator](../old-disks.md#what-it-costs).

**Tests.** `TestAnOldDiskOutwaitsAPausedPeer`, `TestASecondStartDoesNotProveAnOldDisk`, `TestTwoOldDisksDoNotVouchForEachOther`; `TestOldDisk` in `spec`; the planted bug "an old disk gives up on a member that is gone".
