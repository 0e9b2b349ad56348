# A put that was lost for over 10 s can undo its own client's later update

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** A put times out when only one member has stored it, and that member is cut off. The client's next write of the object comes 11 s later, and is an add, which succeeds.
When the member returns, the put overwrites the total. The history is linearizable. A plain write in the add's place is safe, and so is an add within 10 s.

**Cause.** An update takes its tag from the version that it finds, and the lost put's tag is higher. The client would finish the put first, but the members have forgotten their votes by then.

**Ways to a fix.** [The order of calls](order-of-calls.md#a-write-that-ends-as-unknown) has the two ways to close it. Neither was built: one changes the order of tags, and the other needs a read of every member.
Finishing each unknown put in the background would narrow the case, but would also make every cancelled put land, seconds late.

**Test.** `TestALongLostPutUndoesNoLaterAdd` in `test/faults`, which is expected to fail.
