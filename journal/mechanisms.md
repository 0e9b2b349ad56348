# Taking the register apart, and what each mechanism earns

**Problem.** At `417efe0`, package `register` was 5,993 lines in 40 files, around one type with 233 methods. It held ABD, retries, Paxos for updates, expiry, a feed for
watchers and a cache. Most of that round's defects were in it.

## The parts

| package | lines | calls |
| --- | --- | --- |
| `tags` | 104 | nothing |
| `votelog` | 447 | `tags` |
| `register` | 3,196 | `votelog` |
| `feed` | 195 | one method of a register |
| `update` | 1,844 | fourteen methods of a register |
| `expiry` | 390 | `update`, `feed`, and a few methods of a register |

`reconfig/copy.go` puts them together. A register tells its `Observer` of three events, and that is the only way up. `Replica` has 135 methods left.
**The sum is 4% larger than the one package was.** Interfaces, opening comments and fixes took more than the cache and the other deletions gave back.

| question | chosen | the other way |
| --- | --- | --- |
| How do an update's messages travel? | As the payload of a register's message. They pass the same fence, are evidence of what their sender holds, and meet every check of the simulator | A message type of their own would have needed each of those again |
| Who drops an object's Paxos state? | The register, which asks its `Observer` first. So no tombstone is collected behind a sequencer that still has the version under it | Timers in `update` would have needed a way to pin the object, and would have dropped the sequencer of a watched object |
| One record for the promise and the proposal? | No. Copies merge by the higher tag. Of (promised 5, accepted 1) and (promised 3, accepted 3), either order of the two loses something that Paxos needs | It would not have cured [the damaged proposal](bugs/earlier.md#a-damaged-proposal-ended-an-objects-updates-for-good) either |

## Mechanisms that exist only for speed

We turned each off alone, and ran `BenchmarkLatency` in `internal/lab/sim`. It plays one object in three regions in simulated time, 30 times for each event, so a repeat gives the same figures.
Each region calls every 5 ms (*busy*) or every 150 ms (*quiet*). The figures are ms, with the mechanism and then without, in the case where it matters most. The simulator has no
limit on bandwidth or CPU, so the last rows rest on earlier measurements. Sizes are rough.

| mechanism | lines | with; without | |
| --- | --- | --- | --- |
| a guess is dated for its arrival (`arrivalAt`) | 10 | quiet writes, calm: p99 83; 143 | kept |
| an offer from the last configuration still counts (`spanFrom`) | 15 | quiet writes, a replacement: p99 83; 130 | kept |
| the leaver passes queries on (`includeNewcomer`) | 20 | quiet reads, a replacement: p99.9 83; 254 | kept |
| a lapsed attempt waits to be overwritten | 25 | busy writes, a member 250 ms slow: p99 596; 879 | kept |
| an object avoids a member that is silent about it (`noteSilence`) | 25 | busy writes, a stall of 800 ms: mean 98; 137. With a slow member it costs: p99 596; 337 | kept |
| the writer leaves the third copy to the acceptor (`leftToSpread`) | 20 | quiet reads and writes: 4% fewer values sent | kept |
| a forwarded update is a vote in the sequencer's read | 20 | adds, calm: mean 98; 125 | kept |
| the best placed member takes over | 20 | quiet adds, calm: mean 97; 137 | kept |
| every member stores a chosen version by itself (`KeepChosen`) | 15 | quiet adds, calm: mean 97; 116 | kept |
| a well placed member takes over from a leaver | 3 | busy adds, a replacement: p99 189; 258 | kept |
| a replaced sequencer still answers | 12 | quiet adds, a replacement: p99 268; 305 | kept |
| a newcomer recalls the sequencer | 10 | busy adds, a replacement: p99 189; 209 | kept |
| votes count after the view has changed | 10 | quiet adds, a death: p99 304; 341 | kept |
| an update at a suspect is hedged at once | 12 | quiet adds, a death: p99 327; 400 | kept |
| a new sequencer reads pages from its own disk | 15 | busy adds: p99 196; 182 in a replacement, and 744; 809 beside a slow member | **deleted** |
| a slow offer's value isn't sent again | 12 | no change here, and none in bytes [when it was built](retrying-writes.md#figures). The budget for hedges now bounds the same | **deleted** |
| a cap on an object's rounds in a round trip | 2 | reached only beyond 320 ms | **deleted** |
| the cache of values | 130 | values now come from [the page cache](log.md) | **deleted** |
| batches (`batch.go`) | 60 | without them [a hot object never recovered from a stall](bugs/earlier.md#a-hot-object-never-recovered-from-a-stall) | kept |
| a gateway for each region (`fanout.go`) | 65 | five copies: [1.12 times two copies between regions; 1.47](narrow-placement.md#five-copies-that-cost-less) | kept |
| the coordinator names an offer's second hop | 50 | five copies: [5 faults of 24 over the target; 11](retrying-writes.md#who-chooses-an-offers-second-hop) | kept |
| lists of confirmed versions on messages | 45 | five copies, hot reads: [6.5 over the floor at p99; 67](retrying-writes.md#two-of-five-missing) | kept |
| the budget for hedges (`hedge.go`) | 85 | an overload: [1.33 times two copies between regions; 1.63](busy-servers.md#what-was-built), in one run | kept |
| pages of outcomes; turns among rivals | 110; 160 | [arithmetic, and a region that starved](read-modify-write.md) | kept |
| a query about an object at rest wakes nothing (`answerAtRest`) | 10 | 0.44 such answers for an operation, each of which would allocate 768 bytes | kept |

*Wrong guesses.* We expected to delete the leaver's passing on, the lapsed state and the recall. The first looked useless at p99, and the second until the benchmark had a slow member.
With all of these changes the benchmark's mean for each case of adds is within 3% of what it was before the split.
On three real servers, one run each, the median add from region a took 120 ms at `417efe0`, and 126 now with that build's client. With the new Go client it took 164, probably because an add now waits for that client's last one.

## Small allocations

These are from heap profiles of `three-servers.json`, at 6,200 operations a second with values of up to 4 KB, once before and once after.

| for an operation | before (`e02fd21`) | after (`6591762`) |
| --- | --- | --- |
| allocations in the register, the router and the coordinator | 24.9 | 11.0 |
| their bytes | 3.9 KB | 2.6 KB |

An operation, its object and its call each have room for their first few votes, peers and attempts. Messages, requests and replies are passed by value, and the host is lent one slot for each.
What is left of a read is those three structures, of 500 to 770 bytes each, and the closures of its timers and callbacks.

*Not built:* free lists for the three. They would save 1.7 KB. But timers are never cancelled, so each would have to check that its operation is still the same one, and a mistake there is a wrong answer.
