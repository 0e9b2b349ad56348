# Less code outside the core

**Problem.** The tree had to end smaller than at `417efe0`. We read the Go client, the command line, the Redis and HTTP frontends, watches, `auth`, `ops`, `connlimit`,
gossip, placement and the tools in `lab`. The aim was 1,000 lines with no feature lost. **We found about 470.** `deadcode` found nothing that is unreachable,
and `dupl` no function that is written twice. [mechanisms](mechanisms.md) does the same for the register.

## What went

| what | lines of Go | why |
| --- | --- | --- |
| a hand-made file format for histories, and a second one around it for benchmarks' records | 150 | Gob in zstd does both. A generated history takes 14.9 bytes an operation instead of 10.3. Files of earlier builds are refused, and JSON lines are as they were |
| the routing clients' ejection of a slow holder, in Go and TypeScript | 80 | It had never been measured, and showed no gain: see below |
| a dozen copies of a sleep, a poll and a wake-up | 60 | They are now package `wait` |
| `connlimit`'s forced garbage collections | 40 | They made up for the server's ballast, which has gone. Without them, the 13 floods of `TestTenThousandCallersWithNoToken -full` grew a server by 4 to 93 MB, against a limit of 200 |
| two JSON forms of an object, two formatters of sizes, five ways to charge a rate, a copier of folders, stripes in the history's recorder | 140 | One of each, or a library's. The stripes had no measurement, and the generator takes another lock for each operation anyway |

**Ejection.** Six servers of one core each took 24,000 operations a second from 30 routing clients, and one server was frozen in every other 5 ms for ten seconds.
That is `half-cpu` with `routing=true`, 4,000 objects and 12 s. The two builds took turns. The machine grew busier as they did, so compare only neighbours.

| | with ejection | without |
| --- | --- | --- |
| p99 of the worst 5 s, ms | 143, 115, 397 | 134, 186, 231 |
| share of the operations that were relayed | 2.0%, 0, 11.5% | 0, 0, 0 |
| failed | none | none |

Ejection acted in two runs, and those were the two that it lost. A likely reason is that a relay usually passes the request on to the same holder. We did not measure a holder whose link
to one client alone is slow, where ejection might help. A client still goes around a holder that is dead, silent, impaired or refusing. The code is last in c22de78.

## What stayed

| mechanism | lines | measurement |
| --- | --- | --- |
| placement's narrowing | 200 | It is no leftover of converting scattered clusters. We turned it off, and after 80 replacements five copies had a width of 5.4 on 15 servers and 4.0 on 60, where the planner aims at 2 (`TestPlacementStaysNarrowThroughDeaths`) |
| sharing out sole seats; ranking stand-ins once for each group | 75; 20 | [balance](balance.md) |
| gossip's quiet founders, and its second probe when starved | 80 | [fleet](fleet.md): 150 servers could not be bootstrapped without them |
| `connlimit`'s own poller, queue and credit | 205 | [unauthenticated](unauthenticated.md) |
| one read for a pipeline's `GET`s of one key | 25 | [redis](redis.md): 25 requests a second without it, and 378 with |
| a process of their own for `bench watch`'s watchers | 60 | [watching-places](watching-places.md), four runs of each |
| the load generator's ballast | 25 | **Too noisy to show a gain** ([measuring](measuring.md)). It stayed so that runs before and after this change use the same instrument |
| the clients' path for a server that gives no clock | 10 in Go | Not for speed. Such a server would apply a retry twice, so a refusal of about the same size would have to replace it. The operator's calls use the same path |
| the benchmark's own SVG plots | 170 | Not tried with a library. By our estimate one would save 100 lines, and would add its fonts to the binary |

## The server's edge

We then read `server`, `mesh`, `wire`, `api`, `socket`, the native frontend and the simulator, for what the event loop and the log had left behind.
The aim was 500 lines with no change of behaviour. **We found about 300.** No field of the peer protocol is unset, and no function is unreachable.

| what | lines of Go | why |
| --- | --- | --- |
| vectored writes in `frame`, `socket` and `tlsconn` | 95 | Only the writer goroutines of the old engine used them. The loop copies what it is given |
| a second way to report a metric, and the server's and mesh's own sleeps, wake-ups and setters | 90 | All that can be looked up is now in `readings`. A server with credentials lists the same series, types and help as before |
| a second list of set-aside disks, gossip's own type for a server's state, and a type for posted events | 95 | One of each |
| the simulator's maps that were made on first use, and its soak's atomics | 20 | 1,500 seeds give the same operations, events and marks. No check was touched |

**`socket`'s raw system calls stayed at first** (about 130 lines), though a server's native connections no longer use them. The Go client over TLS does. We ran `targets/mix --secure`
with 100 clients at 3,000 operations a second, three times each in turn. The load generator used 0.7 cores in each run with them, and 0.8 in each run without.
The servers showed no difference: 529, 569 and 562 µs an operation with them, and 543, 581 and 540 without.
They went in `0aaeb56`, to pay for [the loop's helpers](event-loop.md#eight-cores). In three later pairs with finer figures, the generator used 0.65, 0.80 and 0.60 cores with them, and 0.68, 0.81 and 0.62 without.

## In the core

We then read all of `internal/core`, to take out 750 lines with no change of behaviour. **We found about 220.** Each step left the simulator's counts of operations,
events and marks the same over 1,500 seeds. A search for unused declarations found none, and the simulator's coverage showed one dead branch.

- `membership`, `shardTable` and `ticker` are in `env`, where a dozen parts each had their own pointers to them.
- Dead code went: the flag `Spread`, which nobody sent, and the router's rule for operations that are neither writes nor safe to repeat, of which there are none.
- Three lists of some shards' members became one, as did `Node.Scan` and `Node.Follow`, two tables of names for messages, and two rehearsals of a narrowing move.
- `View.Others`, `Set.Without` and `sort.Search` replace loops that were written out.

Two ideas failed, because the simulator's check of an idle server took them for leaks: functions in place of three interfaces of one method, and a list of the other members in each copy.
The narrow interfaces between `register`, `update`, `expiry` and `feed` stayed, since they are what keeps calls running one way. To shrink the core further, a mechanism has to go.
