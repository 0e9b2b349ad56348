# A restart in a merge leaves live objects in doubt, beyond the first MiB of open proposals

**Open.** Lost data. Found by a tester of the fixes.

**How it shows.** In a scripted merge. This is what remains of [an earlier bug](bug-recover-again-doubts-live-object.md). An update created an object just as tombstones were collected, and the surviving whole copy missed it.
The source that has it also has over 1 MiB of open proposals in that shard, for objects that the whole copy lacks. The target restarts between the proposals' page and the object's.
The object is left out. Its value is saved in `lost+found/in-doubt/`, and `recover` names it.

**Cause.** A proposal that is stored before its object passes for the target's own after a restart. A merge holds proposals back in memory for that reason, but only up to a bound.

| option | verdict |
| --- | --- |
| Hold all of them back | A proposal carries its value, and 32 merges run at once. The heir could run out of memory at every attempt |
| Pass over the rest, and read them in a second walk | Not tried. An object is judged by its proposal too, and a copy would have objects without their ballots meanwhile |
| Record on the disk which source brought a proposal | Not tried. It is a new record, which handoffs and collections would have to know |

**Test.** `TestARestartLeavesNothingInDoubtBehindLargeProposals` in `internal/core/rescue`, an expected failure.
