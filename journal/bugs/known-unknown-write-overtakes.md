# A put that timed out undid its own client's acknowledged delete

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** After a stall of 350 ms, 6 to 13 of 20 deleted objects were back. Updates did the same, in all three clients.

**Cause.** The turn passed on when a write ended as unknown, while that write could still take a tag above the next one's.

**Fix.** The next write [first settles the unknown one](../order-of-calls.md#a-write-that-ends-as-unknown). That entry has the cost, and the case that is left.
The protocol gains `Retry.withdraw` and `Response.withdraws`, which older builds ignore.

**Tests.** `TestALateWriteUndoesNoLaterOne` and two cases of `TestRules` in `test/conformance`, and `TestABatchsTagIsNoEarlierThanAnyOfItsWrites`.
