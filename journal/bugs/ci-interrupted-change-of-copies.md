# An interrupted change of the number of copies undid a later one

**Fixed.** Wrong answer. Found by CI, and again by a tester of the fixes.

**How it showed.** `TestChangingTheNumberOfCopies` killed a `theseus replicas 3` while servers were down, and then ran `theseus replicas 5`, which succeeded. The cluster settled on three copies.
An operator who did the same would believe that two servers could be lost together.

**Cause.** A change first asks every server for the newest version, and then writes a higher one. It went on for 15 s without its caller. Here it was still waiting for a restarted server's answer while another server made the later change, and then wrote over it.
A server that was paused during its query could even write after its deadline.
The first fix missed a shorter pause: the server read the waiting answers before it saw that its caller had hung up. That undid the later change in about half of the tries.

**Fix.** A change is withdrawn when its caller hangs up or times out, and none is written after its deadline. After a pause of over 2 s, the query is made again, which gives the withdrawal a round trip to arrive.
What was written before that is on its server, so a later change that hears that server takes a higher version.
The messages are as they were, so no model changes.

**Cost.** An interrupted `replicas` is no longer finished for its caller. Its outcome was unknown before too. A pause costs one more round trip.

**Limit.** One that its server wrote just before it died, was paused or was cut off can take effect when that server returns, [unless a later one has](late-replicas-change.md).
And a change goes on until its server has seen the hang-up: for some milliseconds, or up to 15 s if the caller is cut off.

**Test.** `TestAnInterruptedChangeOfCopiesUndoesNoLaterOne` on real processes, and `TestAChangeOfCopiesIsNotWrittenAfterItsDeadline` and `TestAChangeOfCopiesCanBeWithdrawnAfterAPause` in the simulator. Each fails without its part of the fix.
