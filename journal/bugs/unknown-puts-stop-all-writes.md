# Beside a dead server, old unknown puts stop a client's writes

**Open.** Failed calls. Found by a tester of fixes.

**How it showed.** One server of three was dead. A client's link dropped for 12 s as it put 600 objects of 64 KB. Afterwards each put of a new name failed, for as long as the run lasted. TypeScript showed it, and C# did with 12,000 small puts.

**Cause.** It came with the fix of [forgotten unknown writes](unknown-writes-forgotten.md). A client with no room for more holds its writes until its sweep has settled some. A put that is over 10 s old can only be withdrawn, which needs every member, so the sweep settles nothing. From half the room, the sweep also delays calls of its names by seconds, and makes the client leave healthy servers.

**What is left to try.** No fix has been tried. To forget the puts would let them undo later writes, which is worse. A put that is too old to finish may not need its value any more. Dropping that would lift the limit on bytes, but not the one on their number.

**Test.** `TestOldUnknownPutsHoldUpNoOtherName` is expected to fail. It covers the Go client's refused put, against a scripted server.
