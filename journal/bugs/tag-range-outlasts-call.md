# A starved server's clients left writes unknown

**Fixed.** Failed calls. Found by a developer, in the benchmark `sick.json`.

**How it showed.** With one server cut to 5% of its CPU, a few writes ended as unknown beside a healthy majority.

**Cause.** Slow answers lengthened its clients' tag ranges to about 3 s. A client that then moved had to wait the range out, which took it past its 5 s.

**Fix.** In all three clients, a range grows only to half of the time that the call has left.

**Cost.** Late in a call, an attempt has less time to itself.

**Test.** `TestATagRangeLeavesTimeForARetry`, for Go alone.
