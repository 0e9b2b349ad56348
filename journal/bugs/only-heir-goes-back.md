# A disk that goes back to when it was the only heir serves old values

**Open.** Wrong answer. Found by the simulator's [seeds with disasters](../disasters.md).

**How it showed.** A snapshot of a disk was taken just after a recovery, while its server was the shard's only member. The shard grew, and took a write. The disk was then restored in a power cut, and its server answered a read with the older value. It has not been tried on real servers.

**Cause.** A disk that no witness vouches for waits for every other member of its view. This view has none. Only a peer that knew the disk later, or that knows a later view, can stop it.

**What was considered.**

| option | verdict |
| --- | --- |
| Wait for the views of all running servers | It narrows the window. The later members may be down |
| Have an only member wait for an operator after any reboot | It is safe. But `forget` and `recover` end waits for named servers, and here there is none to name. Not built |
| Never force a view of one | It removes the cause, but a recovery would then need a second server with room, and a copy to it first. Not built |

**Test.** `TestAnOnlyHeirsOldDiskGivesNoStaleRead`, which is expected to fail.
