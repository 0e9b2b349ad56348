# A leaver that ran out of notice kept its seats, and the next death took a majority

**Fixed.** Lost data. Found by a benchmark on sixty starved machines.

**How it showed.** A server with 124 shards got 30 s of notice. It still had 94 after 25 s, and was then killed and wiped. Another server died 67 s later, and 8 shards that named both lost their majority.
They included the hottest object. In that run the network stalled 957 times, for up to 9.7 s, and repairs took two minutes. It was seen once, and its logs didn't say what the survivors were waiting for.

**Causes.** We gave each wait a name (`node/holds.go`), and then looked for seats that outlast their servers, in the simulator and among sixty processes. That found the six below.
The first two together give all that was seen, but **we can't prove which of them struck in that run.**

| what held the seat | for | fix |
| --- | --- | --- |
| A leaver's stand-in waited for links to a majority, and nothing opened them. In a small cluster they are always open | until the leaver died | it dials the members |
| Each stall of the network counted as a dark region, and renewed the hold that follows a cut. Only being heard again ended it | as long as stalls recurred | [a neighbour's word ends it](death-during-cut-keeps-seats.md) |
| A fill grows more patient with each failed round, and spent that patience on dead members too, one after another | up to 15 s each, in every third round | a member that is down gets none while another is up |
| A stand-in died as it proposed, and the members went on leaving it time | 6 s, or up to six rounds | a rival counts only while it answers |
| A stand-in that had to be filled lost one request, and had grown as patient | up to 18 s | it asks again after 6 s, and keeps the first pull going |
| Only the first four servers of a region were asked whether it was up, even if they were dead | until gossip gave them up | the probes move on |

The plan should have replaced the server regardless, but it copies first, and [copying crawled](jitter-makes-repair-crawl.md).

**Wrong guesses.** We suspected rival proposers that outbid each other for ever, and a hot object whose catch-up can't outrun its writes. Neither showed.
A dead member does wait for a handover that has begun, such as another member's drain: 4 to 10 s among sixty servers on four cores. We left that, since a swap that came first would throw the drain's copy away.

**Tests.** `TestTheDeadLoseTheirSeatsWhateverCameBefore` ends a random storm with a death, while gossip gives nobody up, and allows 15 s. It found the third cause.
The first four each have a scene and a planted bug. The fifth showed in one seed of 1,500, and the last was found by reading and has no test. `TestTheDeadLoseTheirSeatsInALargeFleet` has real processes: nine in CI, and sixty with `-fleet 1h`. It never lost a majority, even before these fixes.
