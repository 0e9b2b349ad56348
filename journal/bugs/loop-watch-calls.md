# A server that watched 50,000 objects refused other calls

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** With 50,000 quiet objects watched, 140 of another client's 1,000 puts failed.

**Cause.** Each watched object keeps a read waiting, which counted as one of the server's 50,000 calls.

**Fix.** Waiting reads have a bound of their own, of 100,000.

**Cost.** A server may have more requests in flight.

**Test.** `TestAFullHubLeavesRoomForCalls`, in test/faults.
