# One add is counted twice across the upgrade from c008a149

**Open.** Wrong answer. Found by an outside tester.

**How it showed.** A balancer passed one add of 1 to an upgraded server, then to an old one, and lost both answers. After the upgrade the add returned 2, in Go and in TypeScript.

**Cause.** A retry keeps the first attempt's mark as chained. A server with no chains ignores that, and records the outcome under another id than the one that new servers look for.

**Known fix.** Never resend a write in doubt to a server that would give it another id. A trial of this ended the bug in Go and TypeScript. C# reads the same.

**Test.** `TestAChainedAddInDoubtGoesToNoServerWithoutChains`, which is expected to fail. It checks only the Go client's decision to resend.
