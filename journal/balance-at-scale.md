# Balance under endless churn, by room and load, and across machines

Unless it says otherwise, each figure is from the real planner in the model of `placement/churn_test.go`, which knows nothing of CPU.

## A large region is never quiet

**The problem.** One changing server stopped its whole region's balance. With each server replaced every 15 minutes, a region of 200 was quiet for a sixth of the time, in spells too short to copy anything.

**Chosen.** Only the servers that are *astir* are left out, while they are at most a sixth of a region of 32 or more (`astir.go`). Smaller regions still wait: one newcomer there changes everybody's share.
The prototype balanced each space alone. This also reunites groups, and evens out zones and the totals over the spaces.

600 servers in three regions gained 120, and went on being replaced. Eight minutes later, in three seeds:

| | before | after |
| --- | --- | --- |
| the fullest server, in shares of 8.5 shards | 1.41; 1.41; 1.64 | 1.05; 1.05; 1.17 |
| a twentieth held under | 0.59 | 0.94 |
| s until a full server shed | 51; 28; 82 | 12; 12; 18 |
| shares moved for each replacement, with the growth | 1.10 | 1.31 to 1.36 |
| replica sets for each server, from 3.2 | 3.9 to 4.1 | 4.4 to 4.5 |

With six regions and 300 spaces it gains little, as a region of 100 is still quiet at times. From a minute after such growth the fullest held 1.07 to 1.12 shares before, and 1.06 to 1.08 after.

**The cost** is the last two rows: majorities are lost about a tenth more often. Narrowing still waits for a quiet region, and takes one group at a time in the whole cluster, so it can't keep up at this size either way.

## Room and load

The plan may use only what every server knows alike. Sizes and rates differ from one look to the next, and moves change them, so plans that read them would disagree and never end.

| option | why not |
| --- | --- |
| Gossip bytes and calls, and balance those | Each move changes the inputs, seconds later and at different times for each planner |
| A weight for each server, as in Ceph | It would enter every comparison of loads. A weight by disk is also wrong while disks have room, since CPU goes by shards |
| Move the hot shard | The trouble goes with it, for ever |
| **Each server judges itself, and gossips a verdict** | chosen; none of the others was built |

**Room.** A server used to give shards up only when it was full, and so after its shards had begun to refuse writes. It then stayed 2% under that line, and refused again at each growth.
It now sheds from 96% down to 92%. It is given nothing above 80%, and remembers what it shed, so only new data can make it shed again.
Its neighbours are also balanced among themselves. Their mean used to count it as if it had a whole share.

**Load,** since [deleted](#relief-for-a-crowded-shard-is-deleted). A server whose loop has been 70% busy for a minute, with a third of its work in one shard, names that shard and the next that it would give up, busiest first (`node/hotspot.go`).
It needs no word of its neighbours' load. They hold as many shards, so with *n* servers, of which *k* hold a hot shard of work *h*, all are equally busy once each of those has given up *h(n-k)/n*.
No move changes *h*, and the hot shard is pinned. The verdict ends when that shard's calls halve, and not when the server is less busy, which its own moves would bring about.

In the simulator, a server with 16 shards gave up exactly the eight that this predicts, then moved nothing for three minutes, and had its share again two minutes after the crowd.

**A wrong guess.** The first formula took *k* for one. Six real servers in one region showed that: all three members gave up 31 of their 32 shards at once, to the other three.
That run had the threshold lowered to 15% busy, since three cores could not load a loop to 70% without starving the clients. It failed no call, and came to rest.

**With the real threshold** it acts as designed, and [has yet to make a call faster](#relief-for-a-crowded-shard-is-deleted). A loop that takes turns 50 µs apart is 70% busy long before it is full, and the hot object's own work stays.
It should pay where the other shards are what overloads the server, which was not run. If that shows nothing either, delete it.

**Left.** A space that is busy in all its shards is balanced by its own counts, which is right only if it has several for each server. A server that is slow for its hardware gets a whole share until it is sick.

## Relief for a crowded shard is deleted

Two scenes had six servers on six cores, and neither showed a gain. No call failed in either.

**One hot object,** at `a4a1a01a`. In all six runs one server gave shards away until the others held 1.11 shares. The hot object alone nearly filled its core.

| before (30 to 55 s) → after (85 to 100 s) | 29,000 calls a second | 74,000 |
| --- | --- | --- |
| the busiest server's cores | 1.07 → 1.01, 1.07 → 0.93, 1.07 → 1.02 | 1.04 → 0.94, 1.03 → 0.93, 1.05 → 0.98 |
| the median second's p99, ms | 6.6 → 7.4, 5.3 → 9.3, 5.2 → 5.1 | 10.9 → 17.8, 10.6 → 16.2, 10.8 → 8.8 |

**One crowded place,** where it should pay: 600 clients in 200 places with a skew of 1.5, which puts about two fifths in one. They made 18,000 calls a second for 80 s, and then 1.5, 2 and 2.7 times as many for 4 s each.
**It never acted.** At the last rate p99 was 57, 37 and 37 ms with it, and 10, 40 and 40 without. So this scene shows only that its threshold was not reached. A minute at the last rate was not tried.

It was in no release. [The patch](hot-shard-relief.patch) brings it back, with its tests and the first scene.

**What remains of balance by load** is counts: of shards in each space, and over all spaces. A server that is short of CPU [sends its clients away](starved-servers.md), but keeps its shards unless it is sick. Balance by room is unchanged.

## Coming to rest

Each rule has its own argument that its moves end, and a small disk once broke one. `TestAnyClusterThatNothingChangesComesToRest` draws clusters with all of them in play: lists, homes, zones, machines, five copies, leavers, and servers that are cramped or hot.
It makes a random part of each plan's moves. All of 1,700 came to rest. Its servers' verdicts are fixed, so the circles that go through those have tests of their own.

## Machines

**The problem.** A large machine carries three times the calls as several servers, but two copies of a shard could then be on it.

| its name could be | |
| --- | --- |
| the host name | differs for each container |
| `/etc/machine-id` | is often copied with an image |
| the zone | leaves no room for real zones, and allows two copies of five |
| **the kernel's boot id** | chosen, with `--machine` for virtual machines on one host |

A second copy on a machine is crowding, like one too many in a zone but lighter, so every rule that knew of zones follows it. A machine with all of a region's live servers is ignored, which leaves the plans of tests on one machine as they were.
A drain waits up to 10 s for a server in its zone, but not for a machine: a zone is expected back, and a machine is not.

**The cost.** Unequal machines are loaded unequally. With three copies on three machines, one that runs a single server holds everything.
