# Checking histories

**Problem.** A hot object takes a million operations in a run, a hundred or more at
once. A general search such as Porcupine's is exponential in that concurrency, and
checking samples would miss exactly the rare races that we care about. Checking by
the servers' tags would be fast, but would trust the code under test.

**Choice.** Every put writes a different value, so each read names its write, and
Gibbons and Korach's zones decide atomicity with a sort. An `unknown` write never
ends; if nobody read it, it is dropped. An `unavailable` one may not be read at all.

**Deletes.** "Not found" doesn't say which delete it saw. The plan was a sound
approximation, with Porcupine for small histories. That turned out to be needless:
once the forward zones are fixed, only instants are left to choose, and a sweep that
puts off every choice and spends the delete that expires first finds them if they
exist (`absences.go`). The argument is an exchange sketch, not a written proof; the
evidence is below. Porcupine is now only in the tests.

**Several clocks.** Options:

1. Widen every operation by its clock's error. Sound, but a client that reads its
   own stale value 100 µs after a write hides inside a 1 ms error.
2. Check once in each machine's frame. One sort for every machine, and it misses
   cycles that need two machines' exact orders.
3. A graph of "this value before that one", with a chain of nodes for each clock so
   that it has O(n) edges, and look for a cycle. Exact. Chosen, after option 1 as a
   first pass, which gives shorter explanations.

Option 3 found 10,501 violations in 400,000 random histories that option 1 passed.

**Watches.** An update is a read that began when the watch opened. That alone lets a
watch go backward, so what a client had seen adds edges to the same graph.

**What is not exact.** An absence can't be a node of the graph when there are
deletes. Such objects, if also watched or timed by several clocks, are counted as
`Partial`. In the random trials, half of which have many deletes, that missed 2,241
of 79,011 broken histories with three clocks, and 8,405 of 139,339 with watches.

**Evidence.** No disagreement with Porcupine on 300,000 random histories (74,222
broken; deletes, ties, unknown writes and unknown starts included). No false alarm,
and no miss outside `Partial`, against an exhaustive search on 400,000 histories with
three clocks and 400,000 with watches. Repeat with
`go test ./internal/lab/history -run Agree -histories 400000`.

| `BenchmarkCheck`, on a shared 32-core machine | time |
| --- | --- |
| 30 operations on 2 objects | 10 µs |
| 1 million on one object | 0.35 s |
| the same, 5% deletes | 0.74 s |
| the same, no deletes, 30 clocks | 2.1 s |
| 20 million on 200,000 objects (all cores) | 0.70 s |

**Files.** 11.7 bytes an operation against 98 as JSON, on generated histories. Most
of that is the two times. Rounding them outward to microseconds should save about 2.5
bytes, but the saved file could then pass where the run had failed. That format was our own; [gob and zstd](less-code.md) have since replaced it.

## Conditional writes, adds and expiry

**Problem.** The scoreboard has 240,000 adds on one object, with about 200 under way at once, beside 480,000 reads. A search
like Porcupine's is exponential in that number, and checking only the final total would let a lost add cancel a double one.

**Chains.** An update that succeeds names the value that it replaced: a condition says it, and an add's total implies it. So updates
link values into a chain whose order is known. The checker tests that order against the clock in one pass, and then treats the
whole chain as one cluster, so zones, watches and several clocks work as before. Two updates of one value are two winners. Trusting the servers'
versions for the order would have been simpler, but the checker could then judge no other store, and no bug in versions.

**Creates** use up an absence, so they joined the sweep: the most urgent one goes just before any write that would waste an absence.

**Unknown adds** have no total. A total that nobody is known to have made must be a known value plus some of their deltas. That is subset sum.
A breadth-first search is linear when all deltas are equal, and short when unknown adds are few. After 200,000 sums it gives up, and says `Partial`.

**Expiry** is an optional delete, from the value's deadline until another write has certainly replaced it. An exact sweep would have to
choose between overlapping writes by their deadlines, and I found no greedy rule for that. Such objects are `Partial`.

**Evidence.** On 1,500,000 random histories, 483,000 of which it refused, there was no false alarm against Porcupine and no miss outside `Partial`. Inside,
it missed 2,090. A history of 100,000 operations on one counter, with 2,700 unknown adds, is made and checked twice in 0.15 s.
