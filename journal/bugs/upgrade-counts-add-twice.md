# One add is counted twice across the upgrade from c008a149

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A balancer passed one add of 1 to an upgraded server, then to an old one, and lost both answers. After the upgrade the add returned 2, in Go and in TypeScript.

**Cause.** A retry keeps the first attempt's mark as chained. A server with no chains ignores that, and records the outcome under another id than the one that new servers look for.

**Fix.** None of the three clients sends a chained write that is in doubt to a server with no chains. Its outcome is then unknown.

**Test.** `TestAChainedAddInDoubtGoesToNoServerWithoutChains` checks the Go client's decision. "a chained add goes to no server without chains" in `TestRules` checks all three, with a mutant for each.
