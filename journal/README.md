# Journal

One file for each key decision: the problem, the options with their numbers, what was chosen, and what failed.
An entry is true of the commit that it names, and may use names that the code has since dropped.
[Architecture](../docs/architecture.md) describes what runs today, and [runs](runs/README.md) has the logs that the entries cite.

## Read these first

1. [copies-or-codes](copies-or-codes.md): why full copies, and not erasure codes.
2. [one-round-trip](one-round-trip.md): how a write takes one round trip, even during a handover.
3. [retrying-writes](retrying-writes.md): how a write survives its coordinator, and still takes effect once.
4. [stand-ins](stand-ins.md): why a dead server's vote is restored before its data.
5. [event-loop](event-loop.md) and [log](log.md): the two changes that cut the cost of an operation.
6. [simulator](simulator.md): how the protocol is tested. Then dip into the bugs: [the index](bugs/README.md) lists each recent one with its state, and [bugs](bugs/earlier.md) has the earlier ones.

## The present design

| the protocol | |
| --- | --- |
| [agreeing-on-configurations](agreeing-on-configurations.md) | Paxos among a shard's own members |
| [retiring-configurations](retiring-configurations.md) | at most two active configurations |
| [reconfig-structure](reconfig-structure.md) | a copy's roles, a shard's parts, and a type for each message |
| [protocol](protocol.md) | three corrections to the first plan ("the starting design"), found by working traces by hand |
| [read-modify-write](read-modify-write.md) | compare-and-swap and add, by Paxos on each object |
| [transactions](transactions.md) | one sequencer for each place: transactions, snapshots and an ordered feed |
| [transactions everywhere](transactions-everywhere.md) | Redis's `MULTI` against a draft, and transactions and logs over HTTP and the command line |
| [escrow](escrow.md) | a trade between two places, its repair after a restore, and a top 10 |
| [logs](logs.md) | hidden records with a writer and a time, retention that belongs to the log, and bounds on an add |
| [cost of a market](cost-of-a-market.md) | a profile of trades and appends: most of their allocation was replacements and idle work |
| [expiry](expiry.md) | deleting 100,000 objects at one instant |
| [offers in a place](place-offers.md) | why a sequencer votes only after its clock is checked, and what that costs |
| [clocks](clocks.md) | the cluster clock, and why only confirmed time deletes anything |
| [clock claims](clock-claims.md) | how the time is found after an outage, and why lines and eras went |
| [timers carry the time](timers-carry-the-time.md) | why most regions must bear out a jump, and only an operator steps a running cluster |
| [old-disks](old-disks.md) | a disk that may have gone back catches up before it votes |
| [forget](forget.md) | ending that wait when a platform says that a server is destroyed |
| [large-shards](large-shards.md) | a handover that doesn't list a busy shard, and a copy that isn't bound by round trips |
| [digests](digests.md) | hashes that let work be skipped, and that no client can steer |
| [last-copies](last-copies.md) | when a disk may be deleted or wiped |
| [last-resorts](last-resorts.md) | how any server can take a lost shard's last copy |
| [putting-back](putting-back.md) | restoring an unreadable object without overwriting a later write |
| [tombstones](tombstones.md) | dropping them without a clock |
| [narrow-placement](narrow-placement.md) | few replica sets for each server |
| [balance](balance.md) | even load with five copies; copying once after a death |
| [late-drains](late-drains.md) | why drains of five copies missed their notice |
| [late-copies](late-copies.md) | refusing calls for a late drain, and counting a lagging copy as missing |
| [homes-and-zones](homes-and-zones.md) | placing copies by zone, and each space by its home |
| [balance-at-scale](balance-at-scale.md) | balance under endless churn, by room and load, and across machines |
| [lists-of-regions](lists-of-regions.md) | a space in three regions of many, and losing one with no operator |
| [near-peers](near-peers.md) | batching less where no round trip hides it |
| [far-copy](far-copy.md) | keeping calls at home, and acknowledged writes in two regions |
| [far-seat](far-seat.md) | who holds a far copy's seat |
| [shown](shown.md) | showing only what two regions hold |
| [dark-homes](dark-homes.md) | what a dark home holds up, and a damaged catalogue |
| [bootstrap](bootstrap.md) | an `init` that can be run again |
| [spaces](spaces.md) | adding shards to a running cluster, and where their list is kept |
| [eras](eras.md) | three rules for recovery |
| [rival recoveries](rival-recoveries.md) | two that knew nothing of each other wait for an operator |
| [whole-places](whole-places.md) | proving a recovered place whole |
| [disasters](disasters.md) | seeds that lose a majority again and again |
| [releasing-copies](releasing-copies.md) | only the members' answers release a copy; marks on far copies |
| [recovery](recovery.md) | what `recover` must know before it acts |

| the server | |
| --- | --- |
| [background](background.md) | one scheduler for all work that no client waits for |
| [sharing-commits](sharing-commits.md) | why copies may lengthen a commit by only 4 ms |
| [feeling-a-death](feeling-a-death.md) | going round a dead member sooner, and reading through its stand-in |
| [standing-by](standing-by.md) | a standby connection, short tag ranges, and a relay that hands a write back |
| [links-ahead](links-ahead.md) | a relay that had to dial another region after a death, and a retry that went to the dead server |
| [giving-up-a-server](giving-up-a-server.md) | a client's own waits: for its turn, for a silent server, and for a tag range |
| [garbage](garbage.md) | using a call's state again |
| [engine](engine.md) | one turn of a server with no I/O, and the seeds that drive it |
| [two-loops](two-loops.md) | a second loop for clients, priorities, and the collector's pace |
| [cost-of-a-call](cost-of-a-call.md) | why batches gain nothing; shared buffers and shared reads |
| [tls-records](tls-records.md) | sealing and opening records without the copies of `crypto/tls`, and why that was taken out |
| [wake-ups](wake-ups.md) | a writer that sleeps, a loop that yields, and what else a relayed call pays for |
| [table-of-names](table-of-names.md) | a third less memory for each name |
| [moving-once](moving-once.md) | heirs for leavers; why a starved newcomer missed its notice |
| [drains-at-home](drains-at-home.md) | a drain's pace beside calls of 3 ms; segments made ahead; why the log writes no less |
| [copying-and-clients](copying-and-clients.md) | drains that paced themselves, and repair that filled a thin link |
| [health](health.md) | one estimate of how soon each peer will answer |
| [overload](overload.md) | when to refuse |
| [mesh](mesh.md) | links and gossip |
| [dialling-back](dialling-back.md) | proving an advertised address before a server gets a seat |
| [sick-servers](sick-servers.md) | finding a server that is slow but alive, and replacing it |
| [starved-servers](starved-servers.md) | a server that is short of CPU first sends away only its clients |
| [surge](surge.md) | short turns and a window, so that a drain keeps its notice in an overload |
| [watches-in-overload](watches-in-overload.md) | a failing watch must not make more work than a quiet one |
| [slow-regions](slow-regions.md) | a region whose every server is slow keeps its seats, and lends out its clients |
| [spare-connections](spare-connections.md) | TCP's window, which made copying slow |
| [fleet](fleet.md) | the storm of gossip that kept 600 servers from starting |
| [spells-without-cpu](spells-without-cpu.md) | bounding the work that lateness causes |
| [upkeep](upkeep.md) | a tick that visits only held shards, surveys off the loop, and what a pong cost among 600 |
| [restarting](restarting.md) | upgrades that move no data |
| [the cluster's version](cluster-version.md) | how the first log or revocation shuts out a release that would undo it |
| [stopped upgrades](stopped-upgrades.md) | why a release may refuse to run beside the one before |
| [old-programs](old-programs.md) | which old clients are refused, and what is kept for the rest |
| [security](security.md) | TLS, tokens and rotation |
| [rights-by-verb](rights-by-verb.md) | owning, adding and appending without the right to write; one prefix for many places |
| [revoking](revoking.md) | ending a subject's tokens: one watched object, of which every server keeps a copy |
| [flaky tests](flaky-tests.md) | the causes of tests that failed now and then, with their rates |
| [top](top.md) | counting load by subject and by place, for under 1% of a call; kept as a patch |
| [quotas](quotas.md) | bounding a player's part of a place, and what a greedy one costs the others |
| [operations-table](operations-table.md) | one table of what each request may carry, needs and costs |
| [unauthenticated](unauthenticated.md) | a budget for callers with no token |
| [full-servers](full-servers.md) | refusing growth before a disk or memory is full |
| [backup](backup.md) | what a backup promises |
| [bulk-backup](bulk-backup.md) | bringing backups and restores near plain calls |
| [prefixes](prefixes.md) | clearing a room, and putting one player back |
| [assumptions](assumptions.md) | what Windows, Kubernetes, S3 and Redis libraries really do |

| clients | |
| --- | --- |
| [client](client.md) | the Go client and the native frontend |
| [clients](clients.md) | the C# client, and one conformance suite for all three |
| [client-libraries](client-libraries.md) | a generated codec for TypeScript, and why C# keeps its own codec and ECDSA |
| [typescript-client](typescript-client.md) | browsers and Node |
| [one-path-for-calls](one-path-for-calls.md) | rules that no call of a client can go around |
| [order-of-calls](order-of-calls.md) | a queue for each object, and merged writes; ownership |
| [chains](chains.md) | several puts, adds or owner's puts of one object under way |
| [reconnecting](reconnecting.md) | connections that come all at once |
| [leaving-slow-servers](leaving-slow-servers.md) | when a client leaves a slow server by itself |
| [who-waits-for-whom](who-waits-for-whom.md) | the waits among a client's calls and watches, and why they form no cycle |
| [starved-clients](starved-clients.md) | a process of many clients whose handshakes kept it short of CPU |
| [routing](routing.md) | places, the shard map, and headsets that follow advice |
| [live-rooms](live-rooms.md) | events without a read; rates, pacing, packing and resuming |
| [small-rooms](small-rooms.md) | what a small watched put costs, and what could still be saved |
| [watching](watching.md), [watching-places](watching-places.md) | watches as repeated reads; one watch for a whole place |
| [naming-spaces](naming-spaces.md) | how tokens, clients, Redis, HTTP and backups name a space, and keep text from leaving one |
| [redis](redis.md) | pipelines, commands that need the old value, and notifications |
| [merged-commands](merged-commands.md) | one request for a Redis connection's commands on one key |
| [slow-corners](slow-corners.md) | a shared client's conditional writes, updates and bursts; listings and `GetMany` |
| [http-write-ids](http-write-ids.md) | how a browser's write, or one with an `Idempotency-Key`, takes effect once |
| [refusing](refusing.md) | what HTTP and Redis refuse, since they can't honour it |
| [client-cost](client-cost.md) | attempts to make the Go client cheaper |
| [dashboard](dashboard.md) | the page at `/` |

| the code and its tests | |
| --- | --- |
| [structure](structure.md) | folders for layers, and a node made of parts |
| [mechanisms](mechanisms.md), [less-code](less-code.md) | what each mechanism earns, and what was deleted |
| [manual](manual.md) | what the users' pages keep, where the rest went, and numbered releases |
| [timing](timing.md) | every duration in one place |
| [checking-histories](checking-histories.md) | an exact check of a million operations |
| [test-changes](test-changes.md) | every change to a fault test, and its review |
| [given-up](given-up.md) | tests that had been loosened and promises that had been narrowed, and what became of each |
| [ci](ci.md) | running the tests side by side |
| [planted-bugs](planted-bugs.md) | bugs at their sites, one build for all, and scenes for the rare ones |
| [unreleased-work](unreleased-work.md) | the features in `f371c098`, and what became of its fixes |
| [second-reading](second-reading.md) | a check of changed tests, and of arguments that no fix is possible |
| [verdicts](verdicts.md) | what became of the faults that our records admitted |
| [promises-settled](promises-settled.md) | where the documents contradicted each other or promised less than the brief |
| [undoing-fixes](undoing-fixes.md) | whether a fix's test fails without the fix |
| [measuring](measuring.md) | the load generator |
| [trusting-the-benchmark](trusting-the-benchmark.md) | stalls that were the load generator's; slow disks and links |
| [where-the-time-goes](where-the-time-goes.md) | sixty servers on machines of their own, against the limits |
| [measuring-rooms](measuring-rooms.md) | how late a watcher sees each frame; reboots and evictions |
| [comparing-with-etcd](comparing-with-etcd.md) | giving etcd a fair deal |

## Designs since replaced

Read these for what was learnt, and not for how the code works.

| entry | about | replaced by |
| --- | --- | --- |
| [storage](storage.md), [packs](packs.md) | keeping the data in Pebble | [log](log.md) |
| [damage](damage.md) | a damaged value costs one value. Its rules for the protocol still hold | [log](log.md), for the files |
| [cpu](cpu.md), [collector](collector.md), [tail](tail.md) | tuning a server with two goroutines for each connection, and a cache of values | [event-loop](event-loop.md) |
| [pacing](pacing.md), [big-move](big-move.md) | how fast to copy. The deadlines still hold | [background](background.md) |
| [busy-servers](busy-servers.md) | why a little too much work became a collapse | [health](health.md) and [event-loop](event-loop.md), in part |
| [placement](placement.md) | groups of shards, which remain, on scattered servers | [narrow-placement](narrow-placement.md) |
| [speed-targets](speed-targets.md), [scaling-up](scaling-up.md) | the first attempts on the speed targets, and on sixty machines | all of the above |
