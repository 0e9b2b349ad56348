# A dark region's copies are not made again while the other servers keep being replaced, restarted or paused

**Open.** Shards stay short of a copy, so one more loss stops some of them. Found by a tester of the core.

**How it shows.** With real processes, a region was down for 16 to 17 minutes, and one other server was replaced every 150 s. In four runs of four, with three copies and with five, `status` still said that nothing was moving yet. Nothing was lost, and all settled when the region came back.

In the simulator, nine servers in three regions hold eight shards, and one region goes for good:

| the other six servers | shards short of a copy |
| --- | --- |
| are left alone | 8 until 15 minutes, and none at 16 |
| one is replaced at 14 minutes (three copies) | 1 or 2 at 28 minutes, and none at 30 |
| one is replaced every 2 minutes | 8 at 45 minutes |
| one is restarted every 2 minutes | 8 at 45 minutes |
| one is paused for 5 s every 2 minutes | 8 at 45 minutes |

In the last three, every copy was made within 16 minutes once the servers were left alone.

**Cause.** The plan holds such a move until the dead server has been absent for `timing.DarkRegion` (`replace`, in `placement/plan.go`). A move is begun by its destination, so only that server's count matters, and an older server can't do it instead.
The count is in memory, and begins when the server first misses the dead one (`server`, in `node/membership.go`). A start, or a stall of over 2 s, also sets it back to zero (`graceUntil`), since the server can't know what it has missed.

**What was considered.** None of these was built. The wait is what keeps a passing outage or a partition from copying a third of the data into the other regions' disks, and each risks that.

- *Let servers tell each other how long a member has been absent.* This is the likely fix, and the only one that helps a newcomer. But a server that was itself cut off has counted healthy servers as absent all that time, and one that was paused has missed their return.
  It needs a new field in `Gossip`, a rule for whose count to believe, and a way to withdraw a count that has been passed on.
- *Keep the count through a stall, and save it for a restart.* The region may have come back and gone again meanwhile. And it does nothing for replacements.
- *Don't wait for a server that was never seen.* Then [a newcomer copies a dark region at once](earlier.md#a-newcomer-copied-a-dark-region).

**What helps.** Start empty servers with the dark region's name: in the simulator, one such server had every missing copy within 30 s. Or leave the other servers alone for 15 minutes.

**Test.** `TestADarkRegionIsCopiedThoughOtherServersAreDisturbed`, in `internal/lab/sim`, is expected to fail. `TestADarkRegionIsCopiedOnTime` is its control, and also requires that nothing is copied early.
