# A successor that restarts while it is behind never gets the leaver's latest writes

**Fixed.** Lost data, after two members of three are lost, and a restart, just after the third has handed over. Found by a developer, in what [an earlier fix](successor-behind-at-loss.md) left.

**How it shows.** A successor is installed before it has the writes that were made while it copied. The other two members are lost, and the successor or the leaver restarts before one has pulled from the other.
The leaver keeps its copy, but offers it only to servers without a seat. If there is none, and the leaver is killed before `recover` has run, those writes are gone.

**Cause.** A successor may pull from its leaver only until it has taken part in tombstone GC or a flush, and it knows that only in memory. Likewise, only a leaver that has run since it left knows that its copy is no old one.

**What was tried.** The earlier fix's model, `spec/successor.pml`, has the two simple remedies as planted bugs: `RESUME_AFTER_RESTART` and `OLD_DISK_ANSWERS`. Each lets a deleted value come back.
A fix needs both roles in the shard's record, which is a change of format, and must end them when a disk may have gone back. That has not been built.

**Fix.** That guess was wrong: no role need be durable. The leaver hands its copy to the member in [a late merge](../last-resorts.md), under the guards that a late `Store` meets, and those are on disk already.

**Tests.** `TestARestartedSuccessorKeepsTheLastCopy`, `TestASuccessorTakesLateWrites` and `TestALateHandoffUndeletesNothing` in the simulator; `spec/successor.pml` with `LATE`.
