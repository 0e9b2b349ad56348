# A second old disk, beside one that is set aside, serves a stale value

**Open.** Wrong answer, outside the promises: two disks of three have gone back. Found by a second reader.

**How it shows.** Two members alone have a write. Both disks go back to before it. A peer notices one, which is set aside. The other looks like an honest disk after a reboot, and catches up with the third. A read then gives the older value.

**Cause.** A server [forgets its own former id](reboot-beside-death-waits.md) if a catch-up waits for it. Before that fix, the shard waited for an operator.

**Why it stays.** Every disk and message is the same as if the write had never been made and the second disk were honest. That is the ordinary case, a reboot beside a bad disk, in which the cluster is to need nobody. So any rule that waits here waits there.
To wait would not keep the write, which no running disk has. It would help only an operator who still had one of the newer disks, and who didn't run the `forget` that `status` printed. Had neither disk been noticed, [the read would be stale anyway](../../docs/conditions.md#a-disk-that-has-gone-back-in-time).

**Test.** `TestTwoOldDisksServeNothingStale`, in the simulator, is expected to fail.
