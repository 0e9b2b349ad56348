# A dark region's copies are not made again while the other servers keep being replaced, restarted or paused

**Fixed.** Shards stay short of a copy, so one more loss stops some of them. Found by a tester of the core.

**How it showed.** With real processes, a region was down for 16 to 17 minutes, and one other server was replaced every 150 s. In four runs of four, with three copies and with five, `status` still said that nothing was moving yet. Nothing was lost, and all settled when the region came back.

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
The count was only in memory, and began when the server first missed the dead one (`server`, in `node/membership.go`). A start, or a stall of over 2 s, also set it back to zero (`graceUntil`), since the server can't know what it has missed.

**Fix.** Servers gossip when each absent member was last seen, with their comparisons of views (`node/absences.go`). The latest sighting wins.
That answers the objection that had kept this from being built. A server that was cut off or paused has only an earlier sighting than the others, so its report loses, and nothing needs to be withdrawn.
If nobody has seen the member, as after a power cut, the earliest time at which it was missed counts. A server takes the longer of this count and its own, once its own has run for a minute.

The wait keeps a passing outage or a partition from copying a third of the data into the other regions' disks. That is why these were not chosen:

- *Pass on how long it has been, instead of since when.* By reasoning, each message's delay would make the sighting later, and since the latest wins, the delays would add up. So the reports use the cluster clock. While that is unconfirmed, a server has only its own count.
- *Keep the count through a stall, and save it for a restart.* The region may have come back and gone again meanwhile. And it does nothing for replacements.
- *Don't wait for a server that was never seen.* Then [a newcomer copies a dark region at once](earlier.md#a-newcomer-copied-a-dark-region).

Each server also saves the absences that have lasted a minute, so the wait outlives a power cut (`TestADarkRegionIsCopiedOnTimeAfterAPowerCut`).

**What is left.** The wait ends early if all who saw a region's return have gone, and one that slept through it is left.

**Tests.** In `internal/lab/sim`, with one server disturbed every two minutes, `TestADarkRegionIsCopiedOnTimeUnderChurn` has nothing copied at 15 minutes less a second, and everything at 16.
It fails if a newcomer's report counts as a sighting, and `TestAnEarlierOutageDoesNotShortenTheWait` fails if the earliest sighting wins. No test fails without the minute's wait, which is slack. Real processes were not run for 15 minutes.
