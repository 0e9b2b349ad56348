# A put that was lost for over 10 s could undo its own client's later update

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** A put timed out when only one member had stored it, and that member was cut off. The client's next write of the object came 11 s later, and was an add, which succeeded.
When the member returned, the put overwrote the total. The history was linearizable, but the client's calls were out of order.

**Cause.** An update takes its tag from the version that it finds, and the lost put's tag is higher. The client would finish the put first, but the members have forgotten their votes by then. So it went on regardless.

**Fix.** All three clients now withdraw a plain write that is too old to finish, and the server *flushes* it (`internal/core/node/flush.go`). If a read finds the write or a later one, that is all.
Otherwise every member of a view without stand-ins raises its cutoff, and has a quorum hold its latest version. Members also ignore a write from before their cutoff if a former member sends it.

**What else was weighed.** Each of these needs only a quorum, and each can give a wrong answer.

- The update lifts its tag above the put's. But the put, or another client's, can surface and be read between the update's read and its store.
- The client writes the put again under a new tag. It could then be read under both, and an hour-old put that had never arrived would overwrite an hour of adds.
- The coordinator goes on with a write after its deadline. That only narrows the case, since the coordinator may die too.

**What it costs.** Such an update waits for every member, so it is unavailable while one is away and not yet replaced by a complete copy. Other clients' calls, and the client's own reads and plain writes, don't wait.
The protocol gains a request between servers. An older server refuses the withdrawal, and the client goes on as it used to. An older member makes the update wait until it is upgraded. `spec/flush.pml` models the flush.

**Tests.** `TestAFlushedWriteNeverSurfaces` in the simulator, "an update withdraws a put that is too old to finish" in `TestRules`, and `TestALongLostPutUndoesNoLaterAdd` in `test/faults`.
