# After a power cut, a damaged write that was never acknowledged displaces the acknowledged value

**Open.** Lost data. Found by a tester of the fixes.

**How it shows.** All three servers have a value. A later write reaches one disk, is never acknowledged, and is damaged there. All three reboot, and no disk goes back.
Reads of the object then fail until it is written. The acknowledged value is under `lost+found/`. No answer is wrong, and after mere kills [the write is retracted](bug-known-lone-damaged-write.md).

**Cause.** A rebooted server [may have forgotten](old-disks.md) the write, so its lack of it proves nothing. `keepUnread` (`reconfig/catchup.go`) takes the tag at both healthy copies, and nothing can retract it.

**No rule for recovery can fix it.** Take two runs in which P offers W to Q, and Q syncs it and answers.

1. The power fails before the answer arrives.
2. The answer arrives, P syncs W and acknowledges it, and the power fails at once. P comes back with its disk of a moment before.

In both, W's value is then damaged at Q. Every disk has the same bytes in both runs, and no memory has survived, so the servers must do the same. The older value is right in the first run,
and in the second it is [a wrong answer that we once gave](bug-catch-up-ignores-unreadable-tag.md). To refuse is the only thing that is right in both.

| more evidence | why it doesn't tell the runs apart |
| --- | --- |
| a witness on the disk, or on another of the machine's | A snapshot takes it back too |
| a mark of a clean shutdown | A power cut leaves none, and an old disk may have one |
| the peers' ledgers | Q's is from before P's sync in both runs |
| Q noting that it has answered | It has in both |
| **Q noting, before W is acknowledged or read, that P has synced it** | This one does. But it is a second sync after the first, and another round trip, for every write. Reads, updates, retries and handovers would all have to carry the note. That is another protocol, and it has not been built |

So the choice is left to whoever knows that no disk was restored: the log names the shard and the object, and putting the value back from `lost+found/` ends the refusal. That is a new write, with a new version.

**Tests.** `TestADamagedWriteThatNobodyElseHadIsRetractedAfterAPowerCut` is the first run, and is expected to fail. `TestADamagedWriteThatItsWriterHasForgottenIsNotRetracted`, in the simulator, is the second.
In `TestACatchUpTakesATagThatNobodyCanRead` the roles are the other way round: the old disk is the acceptor's.
