# The far copy: calls at home, and writes in two regions

## The problem

A shard with a home has a majority in one region, and one far copy. A write that ends at home can be lost with the home. `--survive region` promises that no acknowledged one is, while reads stay at home.
And every timeout and ranking had been tuned for a nearest quorum that is 40 ms away, where it now is under 1 ms, with the next choice still at 40.

## The rule

| option | how | verdict |
| --- | --- | --- |
| flexible quorums | every write quorum has the far copy, and reads return only what it holds | A hot object's reads wait for the far copy. The seal, the fill and stand-ins all change |
| far first | offer each write to the far copy, so that the home stores only what has been there | Covers the calm put alone. A hedge collects votes at home, an update has no offer, and a write that is overwritten or adopts a tag never visits the far copy. Each would need its own rule, and all must agree on which copy is far |
| **two regions** | after a write has ended, its answer waits until members in two regions hold its tag | Chosen |

The wait sits on the coordinator's reply (`node/farcopy.go`), which every success passes, however it came about. No state of a write or a sequencer changed.
It needs only each server's own region, so a `space move` that half of the servers have heard of is no special case. A configuration in one region simply acknowledges nothing.

The price was that a read could return a write that was not yet in two regions. Far first would avoid that only for calm puts. [Such reads now wait](shown.md).

### Against far first

[far-first.patch](far-first.patch) offers puts to the far copy, and keeps the wait for the other cases. The workload was `driftline-homes` cut down to nine servers, 2,600 calls a second, values of up to 16 KB and no events, for 12 s.
Servers and clients shared three cores of a busy machine, with a real disk and 1 ms between zones, so compare the rows only with each other. Each cell has p50/p99 in ms, for two runs. All were atomic, and no call failed.

| | home read | write in a, 40 ms from its far copy | visitor's read | visitor's write | kB across regions for each call |
| --- | --- | --- | --- | --- | --- |
| zone | 3.8/17, 4.0/17 | 6.6/34, 6.8/24 | 86/135, 86/136 | 88/142, 87/143 | 1.5 |
| two regions | 4.4/26, 4.4/21 | 52/91, 52/73 | 87/140, 87/140 | 133/223, 133/224 | 1.5 |
| with far first | 4.5/26, 7.2/36 | 48/78, 54/91 | 87/144, 90/157 | 131/218, 141/230 | 2.0 |

Far first saved 4 ms of a write in its better run, about one quorum at home. But the far copy then sends each value back to the home's other member, which is a third more bytes between regions. It was left out.

## What the first plan missed

- **An update's version is not enough.** The far copy may have accepted a proposal that was never chosen, with a higher RMW than the chosen one. After a recovery it is the only acceptor, so that proposal wins, and undoes an acknowledged add. So an update also waits for its proposal.
- **A failed condition waits too.** Otherwise a Redis `DEL` that is sent again after an unknown outcome says "already gone" of an object that a recovery brings back. It costs each losing swap a round trip.
- **A handover keeps a write on a majority, which the home is alone.** The first idea was to install a configuration only once members in two regions had filled. But only an install ends a joint view, so a far copy that died in one would have stopped writes for ever.
  Instead the leaver keeps its copy, which `recover` already merges. The existing wait for a successor would not do: it ends with a timeout or a restart.
- **"Members in two regions have caught up" would block every drain at home while the far region is dark.** A caught-up member in the leaver's own region replaces it just as well.
- **Outdated gossip replaced a far copy at home.** No plan wants that, but 500 ordinary seeds with such a space had several. Writes stopped, and the leaver rightly kept its copy, so the plan could never give it the seat again. Now no server proposes such a configuration.
- **A far copy that announces a restart is waited for,** for up to three minutes, like any member. But here writes wait too, so it gets a stand-in as soon as a dead one would. For the same reason a server that has just started may stand in: a write had waited 4.8 s for one to be established.
- **The waits can't be operations.** At 2,000 writes a second 80 would be open, which the batching takes for a pile-up, and which would keep as many old values in memory.
- **With the far copy known to be down, a write is turned away before it is applied.** It then fails as unavailable, and readers see no value that can never be acknowledged.

A far copy that dies leaves older writes only at home until its stand-in is backfilled. Only a second far copy would close that, and it is two losses.

## Rules for short round trips

| what would have happened | now |
| --- | --- |
| The far copy is nearest to its own region's clients, so it coordinates, and becomes the sequencer of the home's updates | Relays rank it last. Clients are not advised to connect to it. It sweeps last |
| Every member's furthest peer is equally far, so no member at home takes over from a far sequencer | A sequencer's reach is that of its quorum |
| A neighbour whose answer takes 25 ms is "late", which adds 2 s to its estimate, and sends quorums to the far copy | Lateness needs 100 ms, and a neighbour's lag counts for 10 ms at most |
| A write that waits 10 ms for a sync is hedged, and its value crosses twice | 20 ms plus two syncs |
| A hedge asks every member | With 4+1, the other members at home first |
| A visitor's server opens a link to each new member, at several round trips | It keeps links to all of a home's servers for an hour after a call |
| In a home that is cut off, calls to the default space wait out their deadlines, and fill the admission limit | Calls at home have limits of their own, and so do those to shards with no quorum in reach. The second alone missed a relay that had yet to suspect anyone |

These came from reading the code. Their gains were not measured one by one.

## The lag

Under `zone` the same wait runs after the answer, at the cost of two small messages for each write. After a second it is given up, and only the write's time is kept, so memory doesn't grow while the far region is dark.
The far copy is then asked to pull until it says that it has. Before, a copy that missed writes without gossip noticing waited up to a minute for anti-entropy.
Comparing digests was rejected as a measure: a busy shard's always differ.

## Checks

- `spec/regions.pml`: one handover has 113,393 states. Two have 30,884,532 and took 8 minutes, so that was run once. Five planted bugs are caught.
- The simulator's oracle requires each acknowledged tag on disks in two regions, at every answer and every drop. `TestNoAcknowledgedWriteIsLostWithARegion` destroys the home as a storm ends, and recovers.
- On real processes, `TestNoAcknowledgedWriteIsLostWithItsHome` fails as it should if its space is made to survive only a zone: 3 of 1,005 objects went back.
- 1,500 ordinary seeds were each given a homed space and heartbeats, and none broke that oracle. 25 missed the test of progress, which expects a healthy majority to be enough. In 20, only one region had a server up, and three were [a bug](bugs/far-leaver-cannot-return.md). Two were not traced, and their numbers were not kept.
  After the fix, another 1,500 such seeds had 11 misses with two regions up. In nine, one of those had only a draining server, which takes no seat. One is [the catalogue's](bugs/lost-proposal-slow-to-write-off.md). In the last, the leaver was voted out, but took itself for sick, and so reclaimed nothing.
- The storm's first runs failed for two reasons that were the test's. False gossip put servers in wrong regions, which real gossip never does. And a far copy had been wiped just before the home was destroyed.
