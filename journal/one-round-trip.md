# One round trip, also during a handover

**The problem.** The baseline's writes take two round trips: p99 was 94 / 94 / 176 ms from a / b / c against a floor of
40 / 40 / 80, and region c's writes were under 1% of what reads of a hot object returned. The starting design fixes that
with an *offer*, but only for three copies in a stable view. A joint view was to use the two phases. On `handover.json`
the hot shard is joint, or has just changed view, for several percent of the time, so p99 would have stayed at two round
trips in exactly the job that matters.

## Options for the joint view

1. **Two phases** (the design). Simple, and misses the main job, as above.
2. **Hand the seat over.** The leaver passes its place to the newcomer directly, with no change of view. Clients would
   feel nothing, but a dead leaver still needs Paxos, so it is a second mechanism. Not built.
3. **A third epoch,** in which the old majority is still a query quorum while writes go to both. Sound on paper, but adds
   a durable step to every handover. Not built.
4. **Pass the offer on** (chosen). A member that has nothing higher adds its vote and, if the votes are not yet a quorum of
   the write's span, sends the offer to the next member. Whoever completes the quorum accepts. The leaver and the newcomer are
   nearly always in one region, so the extra hop costs a millisecond. The same rule gives five copies one round trip.

Reads needed the same trick. A query sent just before the sender heard of the handover would be answered by the leaver,
and then need the newcomer too, a round trip later. So the leaver passes such queries on.

## Other departures from the design

- **One offer for each write, ever.** The design offers again to the third replica when the second is slow, which needs
  bookkeeping for each send and doubles the bytes just when a peer is overloaded. We send plain queries instead. If they show
  that the offered tag was above a quorum's, it is final. A write caught by a frozen peer then takes about 300 ms, not 180.
- **An offer is compared with what the peer has synced,** not with its newest. It is as safe, and two offers that swap places
  within one sync are both accepted.
- **The acceptor sends the value to the third replica,** not the writer. By the triangle inequality it never arrives later. And
  since the acceptor is whom the third reads from, it knows not to send the value again with an answer. I first planned to
  track who reads from whom and choose; the arithmetic showed that it wasn't needed.
- **Merged writes get a version of their own,** just below the survivor's. With the same version, a client would cache its own
  overwritten bytes and be told "unchanged" for ever.

## Figures

24 s of `handover.json` with its replacements, two cores a server, a quiet 32-core virtual machine, alternating runs.

| p99 in ms, three runs | `baseline` | offers (62ed634) |
| --- | --- | --- |
| all operations | 164.4, 164.4, 163.3 | 90.9, 90.4, 88.8 |
| writes from a | 97.0, 94.5, 93.4 | 55.9, 55.4, 54.9 |
| writes from c | 177.7, 172.5, 175.6 | 96.0, 93.4, 92.4 |
| hot writes from b | 90.9, 90.4, 89.9 | 52.9, 51.3, 50.3 |
| hot writes from c | 144.9, 138.8, 137.7 | 97.5, 96.0, 94.5 |
| hot reads from c | 94.5, 91.4, 92.4 | 94.0, 91.9, 91.4 |
| c's share of what hot reads return | 0, 1, 0% | 28, 26, 25% |
| bytes across regions, to two copies of what is written | 0.99, 1.00, 0.99 | 0.78, 0.79, 0.81 |

Bytes are below two copies because writes to the hot object merge.

**What it costs.** The writer may store its value only after the acceptor has, so the two syncs come one after the other: a
write's p50 is about 2 ms above a read's, and a slow disk counts twice. And a write that is cut off in flight has already sent
its value, so it ends as *outcome unknown* where a first phase would have ended as *unavailable*. Nothing is offered to a peer
that is suspected, which limits that to the first moments of a cut.

**Wrong at first.** A write whose acceptance was lost, and which then heard its own tag in an answer, waited for a higher
one for ever. Found by reading, while planting bugs.

## The verdict before the sync

The two syncs no longer come one after the other. The acceptor sends its verdict at once, and says in a second message that it holds the tag. The verdict shows only that a quorum had nothing
higher, which stays true if the acceptor then restarts and loses the value. The write is still acknowledged only when a quorum has synced. `spec/write.pml` checks that with `-DUNSYNCED`.
It also took away the list of verdicts that were waiting.

Calm `three-servers.json` with TLS and 30,000 objects, 14 s a run, on a virtual machine whose host was often busy. A third run of each collapsed while the host stalled, and is left out.

| | a write's p50 over a read's, ms | µs an operation |
| --- | --- | --- |
| verdict after the sync, commits 3 ms apart | 6.9, 8.5 | 187, 166 |
| the same with no gap between commits | 3.1, 7.2 | 169, 172 |
| **verdict before the sync, 3 ms apart** | 3.8, 3.8 | 157, 149 |
| the same with no gap | 2.5, 5.4 | 173, 170 |

So the gap stays. A write now meets it once, and without it a server syncs and wakes more often for about a millisecond's gain. An idle store has no gap.
