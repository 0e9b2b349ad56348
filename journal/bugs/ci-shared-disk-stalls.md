# A stall of CI's disk failed four tests

**Seen** in one run of CI at `9ce92ed0`. All the servers of all jobs shared one virtual disk. The four failures fall in three spells, in each of which unrelated jobs suffered too.

| spell | failed | also seen |
| --- | --- | --- |
| about 8 s | `TestTenThousandCallersWithNoToken`, `TestAWriterWatchesTransactionsWhole` | It began as another job gave up its volume's image. `TestShortLivedObjectsDoNotPileUp` had 12,749 failed calls |
| about 3 s | `TestAMissedNoticeIsNoDeath`, whose leaver has just those 3 s for stand-ins; `TestARestartKeepsItsShardsAndItsTurn` | Clients of two other jobs left their servers |
| about 8 s | nothing more, but the last test had another 5,400 failed calls | No job started, where three a second had |

**Cause.** That run didn't measure the disk, so this is inferred from two findings.

- Each test was run on a volume of its own, which was frozen for 3 to 8 s. All four failed with CI's messages. The two fault tests were also tried at `a7246072`, and failed alike.
  The conformance test fails only if the freeze meets its first commit; two freezes at other moments didn't fail it.
- A probe that synced 4 KB ten times a second later caught a spell of 10 s on that machine, with syncs of up to 2.5 s. The disk was writing almost nothing, and was discarding freed blocks, a few dozen ranges a second.

Without a freeze, `TestAMissedNoticeIsNoDeath` passed 40 times of 40, four at once on four cores. The conformance test passed 160 of 160, eight at once on two cores, with its data in memory.

**Wrong guesses.** We first suspected the newest changes to the server, and then the build cache's dirty pages. No load of ours made the disk stall: not flushing 5 GB, deleting a file of 40,000 extents, the test with the large volume,
or writing and deleting 118 GB in 100 s. So why some discards are slow is not known, and may lie with the host.

**Fix.** No server can acknowledge a write or a vote while every disk stands still, so the product is unchanged. `./test.sh full` keeps its jobs' files in `/dev/shm` if 64 GB are free (`test/schedule/scratch.go`).
The unit tests, the long overloads, `./test.sh speed` and plain `./test.sh` still use the disk. Power cuts and bad disks still use ext4, on images in memory.

**The price** is that most fault tests in CI now meet instant syncs, unless they slow them themselves. Chance stalls have found [a real bug](refused-subscription-is-forgotten.md).
One ext4 volume in memory for all jobs would keep real syncs. It wasn't tried, as they would all share one journal and one kernel thread.
