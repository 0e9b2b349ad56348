# GetMany could show an object older than a watch had just shown it

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** One read of a `GetMany` was answered, and waited for the others. A watch of that object showed a newer value meanwhile, and `GetMany` then returned the older one. The promises had an exception for this.

**Cause.** Each read was checked against what had been shown when it was answered, and not when the call returned.

**Fix.** In Go and TypeScript, a `GetMany` pins its names until it returns, as an add does. Events, places and listings wait for it. C# has no `GetMany`.

**What it costs.** Those wait for the slowest of its reads, and so until its deadline if one of its objects has no quorum.

[Later calls on its objects](client-getmany-behind-later-call.md) could overtake it too.

**Test.** "an event waits for a GetMany" in `TestRules`.
