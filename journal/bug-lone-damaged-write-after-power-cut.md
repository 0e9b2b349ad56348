# After a power cut, a damaged write that was never acknowledged displaces the acknowledged value

**Open.** Lost data. Found by a tester of the fixes.

**How it shows.** All three servers have a value. A later write reaches one disk, is never acknowledged, and is damaged there. All three reboot, and no disk goes back.
Reads of the object then fail until it is written. The acknowledged value is under `lost+found/`. No answer is wrong, and after mere kills [the write is retracted](bug-known-lone-damaged-write.md).

**Cause.** A rebooted server [may have forgotten](old-disks.md) the write, so its lack of it proves nothing. `keepUnread` (`reconfig/catchup.go`) takes the tag at both healthy copies, and nothing can retract it.

**Why it is open.** The servers see the same if the write was acknowledged and one disk has gone back, and the older value would then be a wrong answer.
A fix needs proof that a disk has not gone back which outlives a reboot, or an operator's word. Neither has been tried.

**Test.** `TestADamagedWriteThatNobodyElseHadIsRetractedAfterAPowerCut`, which is expected to fail.
