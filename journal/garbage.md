# Less garbage

**The problem.** At 10,000 calls a second a server marked its heap for 25 to 37 ms every 1.5 s, and that set p99.

**The first guess was wrong.** We meant to hide the indexes and resting objects from the collector, but [they had no pointers already](collector.md). What it marks is some 160,000 small objects, most of them the parts of 2,048 shards.
So collections had to become rare, and not short. A call left 3.2 kB of garbage. Two thirds of that were three structs: the register's object and operation, and the router's call.

## A call

The work was first done at `f371c098`, whose steps this table times.
`theseus bench three-servers --secure --server-cores 2`, with 20,000 objects, for 8 s, at 5,000 calls a second a server. Three rounds, each with a seed of its own, had every build in turn.
The servers and the generator shared six virtual CPUs of a busy machine, so **only the garbage is a firm figure**. In runs marked † the machine fell behind (p99 over 100 ms), and batching then makes calls cheaper.

| | garbage for a call | allocations | µs of CPU | p99 in a, ms |
| --- | --- | --- | --- | --- |
| before | 3.2 kB | 19.6 | 155, 151, 127† | 67, 55, 129 |
| rows end to end | 3.2 kB | 19.6 | 144, 146, 112† | 52, 53, 128 |
| objects and operations reused, and found without maps | 1.8 kB | 16.5 | 127, 141, 111† | 52, 53, 247 |
| the coordinator's closures reused | 1.7 kB | 15.5 | 126, 137, 113† | 51, 54, 257 |
| then changes outside the core | 1.5 kB | 11.0 | 133, 135, 120† | 51, 64, 117 |
| the router's calls reused | 0.8 kB | 8.6 | 129, 112†, 114† | 50, 112, 123 |

A calm server then collected about every 11 to 15 s. At 15,000 calls a second, one run with the collector off was no better than one with it on.

**When may a struct be used again?** Timers are never cancelled, so a callback may outlive its object.

| design | |
| --- | --- |
| Timers that can be cancelled | It would change every host and every trace, and loads and syncs would still outlive their objects. Not built |
| A generation number, which each callback checks | Every callback would be a closure, which is garbage too. Not built |
| **Count the callbacks, and leave a struct that has any to the collector** | Chosen. An operation or a call goes back when its one timer finds it ended. A leak of a count costs only garbage |

For each of these changes, 600 seeds had the same traces before and after. The simulator's runs share the pools, so a stale pointer would soon meet another seed's object.

## As it ships

The changes outside the core were not taken up, but for a read that TLS made in vain. On `423a2fdf`, the rest took a call's garbage from 3.7 to 1.5 kB, in three runs in turn.
**By itself it gained no CPU and no p99:** 153, 151 and 159 µs against 187, 165 and 153, and 60, 55 and 55 ms against 78, 55 and 55, at 5,000 calls a second. Other stalls of the loop hid it.
Six hundred seeds had the same traces before and after, once more. Updates reuse none of their own state.
