# One flipped bit dropped the last commit, and a read was stale

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** A server was killed just after it had acknowledged a put, and a bit of that value flipped. At its start it dropped the whole commit in silence. A read then returned the older value, or else a peer that had seen the commit had the disk set aside.

**Cause.** A last commit whose body fails its checksum looks torn, and nothing said that it had been synced.

**Fix.** [The witness](../old-disks.md) says so. A commit that it has seen keeps its tags, and only the bad value is fetched again. After a reboot the commit is still taken for torn, but the disk then catches up before it votes.

**Cost.** Two stores to memory for each commit. After a reboot, a peer that saw the commit still has the disk set aside.

**Test.** `TestADamagedLastCommitIsNotTakenForTorn`.
