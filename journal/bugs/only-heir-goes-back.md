# A disk that goes back to when it was the only heir serves old values

**Fixed.** Wrong answer. Found by the simulator's [seeds with disasters](../disasters.md).

**How it showed.** A snapshot of a disk was taken just after a recovery, while its server was the shard's only member. The shard grew, and took a write. The disk was then restored in a power cut, and its server answered a read with the older value. It has not been tried on real servers.

**Cause.** A disk that no witness vouches for waits for every other member of its view. This view has none. Only a peer that knew the disk later, or that knows a later view, can stop it.

**Fix.** An only member whose disk is unproven stays muted, unless a recovery has made it the heir since it started (`IsOldOnlyHeir`). It reports that it waits for itself. The wait ends when it hears of a later view, or `recover` names it, as `status` says.
That keeps its copy and forces a new view, so any later members are overruled, and save what they have.

| other options | verdict |
| --- | --- |
| Wait for the views of all running servers | It narrows the window. The later members may be down |
| Treat it as amnesia | Such a server can't be its own heir |
| Never force a view of one | A recovery would then need a second server with room, and a copy to it first |

**Cost.** A reboot between a recovery and the first handover needs an operator, even if the disk is sound. One of the first seeds of `TestRecovery` has such a reboot, so the simulator's operator has learnt the command. A cluster that keeps one copy doesn't wait.

**Tests.** `TestAnOnlyHeirsOldDiskGivesNoStaleRead`, with a planted bug, `TestAnOnlyHeirThatHasRebootedServesAfterAnotherRecovery`, and `TestAnOnlyHeirThatRebootsWaitsForItsOperator` on real processes.
