# Calls stall for seconds in some benchmarks with homes

**Open.** Failed calls. Found by [a benchmark](../../results/homes.md#a-replacement-and-then-a-zone-lost), in two runs of six.

**Cause.** Not known. Both runs were the first on a fresh machine, and the load generator stalled too.

**Tried.** One run with the same events and nine servers, but 10,000 objects and 2,300 calls a second, on two cores of a busy machine. No call failed. The slowest took 1.3 s, beside the silent death.

**Test.** None, since nothing is known to bring it about.
