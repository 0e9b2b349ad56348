# Less garbage, and smaller indexes

**The problem.** At 10,000 calls a second a server marked its heap for 25 to 37 ms every 1.5 s, and that set p99. A million names took 800 MB.

**The first guess was wrong.** We meant to hide the indexes and resting objects from the collector, but [they had no pointers already](collector.md). What it marks is some 160,000 small objects, most of them the parts of 2,048 shards.
So collections had to become rare, and not short. A call left 3.2 kB of garbage. Two thirds of that were three structs: the register's object and operation, and the router's call.

## A call

`theseus bench three-servers --secure --server-cores 2`, with 20,000 objects, for 8 s, at 5,000 calls a second a server. Three rounds, each with a seed of its own, had every build in turn.
The servers and the generator shared six virtual CPUs of a busy machine, so **only the garbage is a firm figure**. In runs marked † the machine fell behind (p99 over 100 ms), and batching then makes calls cheaper.

| | garbage for a call | allocations | µs of CPU | p99 in a, ms |
| --- | --- | --- | --- | --- |
| before | 3.2 kB | 19.6 | 155, 151, 127† | 67, 55, 129 |
| rows end to end (`f800eb22`) | 3.2 kB | 19.6 | 144, 146, 112† | 52, 53, 128 |
| objects and operations reused, and found without maps (`40965a7f`) | 1.8 kB | 16.5 | 127, 141, 111† | 52, 53, 247 |
| the coordinator's closures reused (`38339167`) | 1.7 kB | 15.5 | 126, 137, 113† | 51, 54, 257 |
| then changes outside the core | 1.5 kB | 11.0 | 133, 135, 120† | 51, 64, 117 |
| the router's calls reused (`90959eea`) | 0.8 kB | 8.6 | 129, 112†, 114† | 50, 112, 123 |

A calm server now collects about every 11 to 15 s. At 15,000 calls a second, one run with the collector off was no better than one with it on.

**When may a struct be used again?** Timers are never cancelled, so a callback may outlive its object.

| design | |
| --- | --- |
| Timers that can be cancelled | It would change every host and every trace, and loads and syncs would still outlive their objects. Not built |
| A generation number, which each callback checks | Every callback would be a closure, which is garbage too. Not built |
| **Count the callbacks, and leave a struct that has any to the collector** | Chosen. An operation or a call goes back when its one timer finds it ended. A leak of a count costs only garbage |

For each of these changes, 600 seeds had the same traces before and after. The simulator's runs share the pools, so a stale pointer would soon meet another seed's object.

## The indexes

A million names took 418 MB in the two tables. Go's maps had just doubled, and each empty slot had room for a whole row. Rows now lie end to end, behind slots of eight bytes.
With a million names a server has about 465 MB resident, against 800 (one run each, at 8,000 and 15,000 calls a second). A lookup that misses the caches takes 606 ns instead of 902, in one run of `BenchmarkGettingOneOfAMillionNames`.

Growing the rows by a quarter made 530 MB of garbage in 12 s of a copy, and growing them by half makes 400.

## Copying a million objects

In a small region a drain planned for a fifth of its notice. That asked for 170,000 objects a second, and took the newcomer's whole loop. Beyond 32,768 a second it now plans for half, like any other. The cost is that such shards may depend on the leaver for longer.
In the same commit (`1810e601`), a copied object stopped lingering, and lists stopped needing a struct for each entry. The three were not timed apart. One run each, with three servers of `small.json` at 8,000 calls a second:

| | before | after |
| --- | --- | --- |
| garbage in 12 s: newcomer; leaver | 1.8 GB; 0.9 | 1.2 GB; 0.56 |
| marking, of the newcomer's CPU | 14% | 5% |
| p99 from a / b / c, ms | 86 / 118 / 127 | 64 / 85 / 103 |
| the drain | 16.8 s | 16.9 s |

**Not kept: [more room for the heap during a copy](headroom.patch).** In one pair of runs with half a million objects, the newcomer collected 12 times instead of 23, and marked for 101 ms instead of 238. But it took 93 MB more, and p99 was no better.

## `small.json` is missed

It was run at full size on 32 cores, with TLS. These runs were stopped while they read the objects back, so **their histories were not checked,** and they gave no figure for memory. Each cell is the p99 of all regions together, over 5 s, whose floor is 80 ms.

| | the first 20 s | the worst later | notices |
| --- | --- | --- | --- |
| on a quiet host | 104 to 111 | 2,343 | both kept, in 16 s |
| at `43a73211`, on a busy host | 92 to 96 | 3,768 | both kept, in 17 s |

Both times the trouble began about 22 s into the load, before any server was replaced. That is when the generator's garbage should first fill its ballast.

[Three later runs](../results/replacements.md#a-million-small-values-on-each-server) gave the generator twelve cores of its own and a wider preload, and had no such seconds. Its collections did come every 22 s, but marked for only 43 to 72 ms.
The build differed too, so the cause is likely and not shown.

## What is left

- The core is about a quarter of a call's CPU. Its profile is flat, and its largest items are first touches of state that has waited a round trip.
- A read copies its value from the disk when it begins, and again when it ends. Loading it only then might save 3%, and would add the disk's time to every cold read. Not built.
- Each tick looks at every shard several times, which is 1.5% of the CPU.
- The schedule of expiries has a struct and a name for each object with a time to live. The collector marks those.
- Updates reuse none of their own state.
