# Moving data once, and keeping a notice when starved

**The problem.** [On sixty machines](where-the-time-goes.md), replacing one region copied 67 GB where 30 had to move, and 20 GB of that went to regions that had lost no server.
At full load, with hosts taking up to half of some machines, the build with [the share of a commit](sharing-commits.md) kept 2 notices of 5, where the one before kept 4 and 5.

Both were reproduced on five cores of a busy machine, with data in memory. A temporary trace logged each warm-up that began or was given up, and each chunk by the kind of its pull.

## Why data moved twice

Thirty servers, of which region a's ten are replaced at once: `big-move --duration 40s`, with `servers=30 objects=100000 ops_per_s=3000 clients=600 hot=[]` and a notice of 40 s.

**The plan changed its mind.** It is made afresh five times a second, and chose each drain's destination by the loads, which every finished shard changes. A group that nobody had begun could take the room of one that was half moved.
A newcomer gives up what the plan no longer sends it, and the chunks that are on their way are thrown away. The sets of replicas were also cut up on the way, so narrowing then moved shards in the *other* regions.

**Wrong guess: that evictions sent data to the other regions.** They may have at full size. Here nobody was evicted, and those regions copied all the same.

| option | |
| --- | --- |
| let a warm-up finish though the plan has changed | not built: two newcomers would race for one shard, and groups would end up split |
| have the members say who is warming | not built: a new message, and the plan would still cut the sets up |
| **give each leaver an heir, and plan the groups that have begun before the others** (`placement/heir.go`) | chosen. It needs no memory: the pairs are in the order of a hash, and a group that is half moved shows who has begun on it |

| one run each | before | with heirs |
| --- | --- | --- |
| copied, where 1.5 GB had to move | 3.0 GB | **1.5 GB** |
| warm-ups begun for region a's 2,048 shards | 3,754 | 2,048 |
| later moves for balance in a; in b and c | 736; 315 | 0; 65 |
| the slowest drain, s | 14.0 | 15.1 |
| worst 5 s, ms | 251 | 436 |

The cores were saturated and shared, so the last two rows say little. With 150,000 objects, the old plan copied 5.3 GB for 2.3, and began 6,174 warm-ups.

`TestARegionThatIsReplacedIsCopiedOnce` has a model of it. Each cell is the shards moved until rest, and the copies given up. 2,048 had to move, or 3,408 with five copies.

| servers | before | with heirs |
| --- | --- | --- |
| 30 | 2,786 and 154 | 2,048 and 0 |
| 60 | 2,142 and 241 | 2,048 and 0 |
| 60, whose newcomers join over 5 s | 2,145 and 572 | 2,048 and 0 |
| 60, with five copies | 4,400 and 420 | 3,408 and 144 |
| 60, of which 20 are replaced by 15; by 25 | 2,077 and 201; 2,178 and 394 | 2,080 and 26; 2,192 and 36 |

**The cost.** While other heirs are joining, a leaver that has none waits for up to 5 s. Spaces whose groups are single shards have no heirs, nor has a cluster in which `423a2fdf` still runs.

**Evictions still copy.** In a move of eight servers of 24, with four throttled to 15% of their CPU, three were evicted, and 1.7 GB were copied for 1.2. Of that, 0.5 GB crossed regions, since a sick server is not a source.
A server of region b that was slow for 20 s gave its shards up and took them back. That is the price of [evicting after 6 s](sick-servers.md), which was left as it is.

## Why a starved newcomer missed its notice

One server of three is replaced under 20,000 calls a second, with TLS and 1.5 GB to move in 30 s. The newcomer is frozen for 5 ms in every 10.

**The server released one held chunk in each turn,** to keep turns short. A starved server's turns take 20 ms or more, which makes 13 MB/s. The trace showed just that rate, with 22 MB held and the scheduler allowing 400 MB/s.
**And the share knew nothing of deadlines.** It shrinks when a commit is slow, and a starved server's commits are slow whatever is in them.

| one run each | MB/s from the 6th second to the 18th | drain, s | p99 in its region; in b |
| --- | --- | --- | --- |
| before | 26 to 36 | **killed at 30,** with 0.4 GB left to stand-ins | 156; 103 |
| each turn takes all that the commit has room for | 25 to 51 | 28.5 | 219; 141 |
| **and never less than the last deadline needs** | 68 to 74 | **20.2** | 399; 138 |

With 26,000 calls a second, the old code fell to 10 MB/s. With no share at all that drain took 19.5 s, and 29,537 calls failed.

The last deadline is later than the scheduler's. For a drain it is a second before the leaver turns to stand-ins, and for a repair it is 15 s. So a disk that gets there within its share never feels it.
**The cost is latency at a server that has no CPU for both,** as the last column shows. That newcomer was its region's only server, so its clients had nowhere to go.

## The large move at a tenth of its size

`big-move --scale 0.1 --secure --sample 20 --seed 5 --duration 32s --set warmup_s=5 --set events.0.at_s=7`, in turn on 32 cores and one real disk, with 40 GB of memory warmed. The later build has many other changes too.
No call failed, every notice was kept, and both builds copied 3.3 to 3.4 GB. The figures are region a's, in ms.

| build | p99 before the move | p99 | worst 5 s | stolen in those | slowest syncs |
| --- | --- | --- | --- | --- | --- |
| `d2bf2791` | 64 | 122 | 293 | 12% | 95 |
| `2d068d4c` | **188** | 96 | 195, before the move | 1% | 9 |
| `d2bf2791` | 78 | 101 | 123 | 16% | 4 |
| `2d068d4c` | **248** | 893 | **1,237** | 32% | 42 |
| `d2bf2791` | 59 | 205 | 279 | 25% | 8 |
| `2d068d4c` | **140** | 224 | 283 | 22% | 30 |

The host took too much for these to rank the moves, and **1.5 times calm is not shown.** The later build's first seconds were worse in all three, once with almost nothing stolen. That is before any copying, and is not traced.
It did not recur [on a quiet machine](runs/replacements-7c20c974.md#a-tenth-of-the-large-move) with 60 GB warmed, where `3541c66e` had 56 to 58 before the move, and at most 1.22 times that during it.
