# Why 600 servers did not bootstrap

600 servers on 32 cores all joined, and `init` then saturated the machine for good. 120 or 150 servers on **four** cores do
the same, in a minute, so the figures here are from that: one run each, with emulated round trips.

**The cause was a loop, and `init` only started it.** Any piece of news makes every server send about a dozen packets, so five
a second run gossip flat out. That starves the machine; probes then miss their 650 ms; and each miss is an accusation and
a denial, which are two more pieces of news. Counting memberlist's own messages showed it: 25 accusations a second among 120
healthy servers, for 40 s. A profile had shown nothing, as the cost was spread over wake-ups.

| tried | result |
| --- | --- |
| as it was, 150 servers | `init` timed out; 244 sightings of a death, all false |
| founders don't announce themselves, 150 | not enough: opening shards and links starved the machine, and the loop began anyway |
| and memberlist's own back-off, up to 8 times instead of 2; 120 | 62 s from the first start until settled; 945 accusations; one drain set it off again, and took 15 s |
| instead, a starved server asks again before it accuses; 120 | 25 s; 6 false accusations from about 340 missed probes; a drain took 2.0 s |
| and pings that back off; 150 | `init` settled in 17 s. The cores are then 95% busy at rest, and a drain takes 12 s, but the cluster recovers |

What stayed:

- **A bootstrap is one piece of news, not one for each founder.** Each of them used to tell all the others its cluster and
  then that it was live: 1,200 items, each sent 12 times by each of 600 servers. But they all hold the cluster config, which says
  as much. Now the first 16 speak, so that a newcomer finds someone to ask; the others are presumed live, and speak ever more slowly.
  A cluster of up to 16 behaves as before.
- **A server whose own timers ring over 26 ms late doesn't trust its probes.** It pings again over a stream, and waits 25 times
  its lateness, up to 5 s. A dead process refuses the stream and is accused at once. The price: if every server is starved, a
  frozen or vanished one is found up to 5 s later. It doesn't help when only the target is starved.
- **Idle links had a loop of their own.** A surprising round trip asks for another ping, and a jump of the clock for 30 s of
  them, and under starvation both are constant. They now ping at longer gaps then.
- Servers that reported their size together once did so together ever after. The gap is now random.

Not built: a cap on gossip's packets. It would slow the denials too, and turn accusations into deaths.

**Memory that rose for an hour** was outside Go's heap, which points to the C allocator under Pebble's cache in a build with
cgo. What we ship has no cgo. In that build, 228 replacements in ten minutes left resident memory at 84 to 96 MB with no trend, and heap profiles
showed nothing that grew. Reading found one slow leak: after a restart, the ledger kept for ever the servers that had just gone.
The whole hour, at 4726bf1, then held 144 to 145 MB from its tenth minute on ([figures](../results/large-fleets-and-churn.md)).

**Left as it is:** among 600, repair after a kill ends 2 s later than among 60, as memberlist's suspicion lasts 3 × log₁₀ N probes.
Its only setting is that whole number, and at 2 it stops waiting for a second accuser. Taking a refused connection as proof of death
would speed up a test's `kill -9`, and not a machine that vanishes.

Two attempts, among 240 servers on one machine at `6ded228`, four kills each:

| | from a kill until copies are restored, s | bootstrap, s |
| --- | --- | --- |
| as it is | 7.6 to 8.9 | 14.7 |
| suspicion of 2 × log₁₀ N probes | 6.3 to 7.4 | 14.4 |
| a probe every 450 ms rather than 650, given 250 ms rather than 350 | 5.7 to 6.8 | 17.8 |

Either would close most of the gap. Neither is in: both also make small clusters quicker to call a stalled server dead, which costs a copy across regions,
the second gives up on a probe before a round trip of 240 ms and its jitter, and neither has been through the fault tests.
