# A Go client in a busy process never left a cut-off region

**Fixed.** Failed calls. Found by a tester of the clients. New since `50514f07`.

**How it showed.** A process had eight computing goroutines on one core, and one client. Its region's servers were cut off from the others. All of about 120 puts from 15 to 40 s into the cut failed. With no computing the client moved, and none did.

**Cause.** [A starved process](../starved-clients.md) skipped every search that its server had not asked for, without bound. A cut-off region's servers don't ask.

**Fix.** A client that has blamed a server twice, with no success since, searches all the same. A starved process begins one such search in 50 ms at most, so its clients can't keep it starved with handshakes. Moves for slowness or balance still wait.
TypeScript and C# have no such rule.

**Cost.** Up to 20 searches a second in a starved process. One with a thousand clients therefore needs at least 50 s to move them all.

**Tests.** `TestAStarvedClientLeavesServersThatServeNothing` and `TestAStarvedProcessSpacesItsSearches`.
