# What only separate machines can answer

Nothing built since `c008a149` had run on more than one machine: the eviction of sick servers, spaces, homes, a second loop, and the new pacing of copies.
On one machine all servers share a clock, a disk and their stalls, and 32 cores carry about a tenth of Driftline. These questions were written before any machine was borrowed.

**On fifteen servers, for a few minutes:** do the new rules misbehave when each machine is noisy in its own way? The signs would be a healthy server evicted, a missed notice, or a failed call, with homes or without.

**On sixty:**

1. Does Driftline run for ten minutes with no failed call, missed notice or wrong eviction, and every 5 s within three times calm, while two holders of a hot object are sick for two of them?
2. Is its calm p99 within 1.5 times the skeleton's?
3. Does the move of 100 GB keep p99 under three times calm?
4. With homes, is a call at home within a quarter of Driftline's median at p50, and under that median at p99?
5. Do sixty servers carry a million calls a second on 20 million small objects, while they are replaced?

## The answers

[The results](../results/full-size.md) have every run. On fifteen servers the rules behaved. On sixty, no question got a plain yes, and one run [lost eight shards' majority](bugs/dead-leaver-keeps-seats.md).

- **A quarter fleet did not foretell the whole.** At the same load for each server, the skeleton's median went from 55 ms to 109 or 185 in region a. Our own machines may be what crowds their hosts.
- **Sickness comes and goes with steal.** In the first twenty minutes servers said 112 times that they were sick, and 36 times that they would give up their shards. Yet in the ten-minute run nobody was evicted.
  One that we made sick said so within 8 s. On fifteen servers both sick ones were evicted, after 60 s of sickness at most.
- **A wrong guess:** the generators were the limit with small values on the quarter fleet, at 42,000 calls a second each. So the full fleet got 36 of them, for 28,000 each. They were still late.

## What we would do differently

- Run the skeleton first, and don't measure on a fleet on which it fails calls. Then run an older build in turn, without which a bad fleet can't be told from a worse build.
- Rehearse all five on one machine. For lack of time, only a tiny run with homes was, and then the quarter fleet.
- Start `bench load` a few seconds after `bench host`. Started together, the clients' handshakes seem to have kept a seed from answering its own host, which gave up three times. With 3 s between them, none did.
- Stop a series at a run that fails its checks. Ours went on by itself, and wiped the cluster that had lost its majorities before anyone had looked at those shards.
