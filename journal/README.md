# Journal

One file for each key decision: the problem, the options with their numbers, what was chosen, and what failed.
"The starting design" is the plan that the project began from; [architecture](../docs/architecture.md) describes what was built.
Run logs are in [results](../results/README.md). Older entries may use names that the code has since dropped. The glossary at 417efe0 translates them.

| the protocol | |
| --- | --- |
| [copies-or-codes](copies-or-codes.md) | full copies, not erasure codes |
| [agreeing-on-configurations](agreeing-on-configurations.md) | Paxos among a shard's own members |
| [retiring-configurations](retiring-configurations.md) | seal, fill, install; at most two active |
| [protocol](protocol.md) | a handover without a driver; spans; config ranges |
| [one-round-trip](one-round-trip.md) | offers, also in a joint view and with five copies |
| [retrying-writes](retrying-writes.md) | leases, a vote log and versions that a majority has seen, so that a write takes effect once |
| [read-modify-write](read-modify-write.md) | compare-and-swap and add, by Paxos on each object; updates under wrong clocks |
| [expiry](expiry.md) | 100,000 objects at one instant: sweeps, and reads that wait for the delete |
| [tombstones](tombstones.md) | dropping them without a clock |
| [stand-ins](stand-ins.md) | noticing a death in a second; the vote first, and the copy afterwards |
| [placement](placement.md) | few replica sets against scattered ones |
| [balance](balance.md) | why five copies overloaded one server in five; copying once after a death; what a swap waits for under load |
| [narrow-placement](narrow-placement.md) | two or three sets for each server; five copies that cost less; changing the number |
| [bootstrap](bootstrap.md) | an `init` that can be run again |
| [recovery](recovery.md) | what `recover` must know before it acts, and how the last copies outlive their servers |

| the server | |
| --- | --- |
| [structure](structure.md) | folders for layers, a node made of parts, and a first reader's stumbles |
| [less-code](less-code.md) | what went from the clients, frontends and tools, and what earned its place |
| [mechanisms](mechanisms.md) | taking the register apart; what each mechanism for speed earns; small allocations |
| [timing](timing.md) | durations in one place; deleting the support for earlier builds; two words that changed |
| [storage](storage.md) | Pebble, and disks that fail |
| [damage](damage.md) | a bad value costs one value; a refusal costs nothing |
| [packs](packs.md) | copied values went round Pebble |
| [log](log.md) | one log for all values, in place of Pebble and packs |
| [mesh](mesh.md) | links, gossip and time |
| [clocks](clocks.md) | why the cluster clock is a median |
| [fleet](fleet.md) | the storm of gossip that kept 600 servers from bootstrapping |
| [spare-connections](spare-connections.md) | TCP's window, which made re-replication slow |
| [collector](collector.md) | what a slow request waits for on two cores |
| [cpu](cpu.md) | wake-ups, the value cache, and what wasn't built |
| [event-loop](event-loop.md) | one loop in batched turns; how it waits; what it costs a large machine |
| [tail](tail.md) | CPU and the tail with TLS; who owns a value's buffer; the cache's policy |
| [background](background.md) | one scheduler for all work that no client waits for; which mechanisms for moving shards earn their place |
| [health](health.md) | one estimate of how soon each peer will answer |
| [pacing](pacing.md) | how fast to copy, before that scheduler |
| [late-drains](late-drains.md) | why drains of five copies missed their notice |
| [big-move](big-move.md) | the worst five seconds while a region is replaced |
| [overload](overload.md) | when to refuse |
| [busy-servers](busy-servers.md) | why a little too much work became a collapse; taking load off one slow server |
| [restarting](restarting.md) | upgrades that move no data |
| [security](security.md) | TLS, tokens and rotation |
| [unauthenticated](unauthenticated.md) | a budget for callers with no token |
| [full-servers](full-servers.md) | refusing growth before a disk or memory is full |
| [backup](backup.md) | what a backup promises |

| clients | |
| --- | --- |
| [client](client.md) | the Go client and the native frontend |
| [routing](routing.md) | places, the shard map, and headsets that follow advice |
| [watching](watching.md) | watches as repeated reads |
| [watching-places](watching-places.md) | one watch for a whole place, and who pays for watches and listings |
| [redis](redis.md) | order in a pipeline, commands that need the old value, and notifications |
| [order-of-calls](order-of-calls.md) | one write under way for each object, and merging the rest; ownership |
| [reconnecting](reconnecting.md) | dials that back off, resumed TLS sessions, and a region that is cut off |
| [typescript-client](typescript-client.md) | browsers and Node |
| [dashboard](dashboard.md) | the page at `/` |

| evidence | |
| --- | --- |
| [bugs](bugs.md) | every bug that lost data, gave a wrong answer or stopped progress, and how it was found |
| [clients](clients.md) | a client for Unity, one conformance suite, and a region that isn't there |
| [simulator](simulator.md) | seeds and planted bugs |
| [test-changes](test-changes.md) | every change to a fault test, and its review |
| [checking-histories](checking-histories.md) | an exact check of a million operations |
| [measuring](measuring.md) | the load generator |
| [client-cost](client-cost.md) | two attempts to make the Go client cheaper, and why neither stayed |
| [comparing-with-etcd](comparing-with-etcd.md) | giving etcd a fair deal |
| [speed-targets](speed-targets.md) | each miss, and the attempts on it |
| [scaling-up](scaling-up.md) | from one machine to sixty |
