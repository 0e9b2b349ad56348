# Calls stalled for seconds in some benchmarks with homes

**Not seen since** the machines' memory has been warmed. Failed calls. Found by [a benchmark](../../results/homes.md#a-replacement-and-then-a-zone-lost), in two runs of six.

**Cause, by inference.** Both runs were the first on a fresh machine, and the load generator itself was 1.2 and 2.7 s late. That is how [memory that a virtual machine has never touched](../trusting-the-benchmark.md) stalls it, with or without homes.

**Tried.** [Ten runs](../drains-at-home.md) at the same load, after `theseus bench warm`, with a replacement and no lost zone. No call failed, the generator was under 4 ms late at p99, and the worst second had a p99 of 291 ms, in a slow spell of the disk.
The stall was not brought back on purpose with this workload.

**Test.** None.
