# Bugs

The bugs up to `0160ef0` and just after it that lost data, gave a wrong answer or stopped progress: what each was, how it was found, and the fix.
Later ones have [a file each](README.md), and some of them overturn a "not fixed" below.

## A repair that each server left to another

**What.** After a death, a shard could stay short of a copy for ever. Every server works out the plan and makes
the moves that end at itself. The destination depended on the dead server's region, which a server that
joined after the death has never heard. So the newcomer's plan gave the shard to an old hand, and the old
hand's gave it to the newcomer. **Found** by the simulator's first run, in 18 of 2,000 seeds: no convergence
after 20 minutes. **Fix.** The region of a server that has gone may decide when a shard moves, never where to
(`holder.in`). A tie goes to the emptier region.

## A hot object never recovered from a stall

**Found** by the first full run of `handover.json`, on a busy machine. After a 2 s stall,
every operation on the hot object failed for the remaining two minutes, and drains ran out of notice.
**Cause:** each message about an object looked at all of its open operations. A stall left
thousands open, each with retries, and that work alone kept the server too slow to finish them.
**Fix:** callers share operations that have not begun (`register/batch.go`), and the more are
open, the longer the next waits. A few hundred is now the most that a 5 s outage leaves.

## Recovery dropped a survivor that had the last writes

**What.** `recover` kept at most two survivors. With five copies in a joint view three can survive, and the one
left out could be alone in having the latest values. **Found** by reading, then shown by
`TestRecoveryInAHandoverKeepsWhatAnySurvivorHas` (120 of 120 objects went back). **Fix.** All survivors stay, and
lost servers make up the numbers so that the only majority is all of them (`node.heirs`).

## Two recoveries gave one epoch to two views

**What.** With no survivor, the server that is asked starts the shard again on itself. Two operators at two
servers made two views of the same epoch, so neither ever gave way. **Found** by reading, then shown by
`TestRivalRecoveriesEndInOneChain`, which never settled. **Fix.** The size of the leap depends on the members.

## Servers given up for lost served old values on their return

**What.** Two of them, restarted, were a majority of the configuration that they remembered. They passed the disk check for each
other and answered for up to a second, until gossip brought the forced view. **Found** by
`TestServersGivenUpForLostServeNothingOldOnTheirReturn`, once the survivor was slowed. **Fix.** A restarted server
hears each peer's views in the same wait in which it lets them object to its disk.

## A newcomer copied a dark region

**What.** With five copies, a server that had never seen a dark region's servers took them for ordinary deaths,
and its plan made 1,366 copies of 2,048 shards at once. **Found** by a table test of placement. **Fix.** While
fewer regions are alive than the cluster was started with, a server never seen is taken to be in the dark one.

## Newcomers asked a server that had no cluster config, for ever

**Found** by the simulator. A founder that was told to drain before it had heard that the cluster had started
gossiped "leaving", so it and every newcomer in its region took it for the nearest serving server, and asked only it.
**Fix:** nobody asks itself, and only live servers are preferred.

## Stuck clients shut out everyone's large requests for 20 s

**What.** 130 connections that stopped half-way through a 1 MiB request, or never read their answers, held a frontend's
budget until they timed out. **Found** by `TestStuckClientsHurtNobodyElse` (19.5 s for an honest write, at the native
and HTTP frontends). **Fix.** While the budget is short, a client that has kept it waiting for a second is cut off: 0.6 to 1.1 s.

## A client threw away the only address that would have worked

**What.** A client that had given up on a silent server ignored what that server said later, including the address
of its replacement. With a stable name that listed only the old server, it never reconnected. **Found** by
`TestAGoodbyeLeavesNoWriteInDoubt`. **Fix.** A client with no connection takes advice from any (`Client.advised`).

## Merged writes shared a version

**What.** When three or more puts to one object were merged, all but the last were told the same version, though a
version is documented as naming one write. Nothing is stored under it, so no read was wrong. **Found** by the first
run of `test/outside`; the simulator's check had been loosened to allow it. **Fix.** A tag keeps a number free for each.

## A server's new state never reached the others

**What.** memberlist silently drops an update to a server's own state if a denial of its death overtakes it, and we
counted the state as published once memberlist had asked for it. The server stayed `waiting` to everyone else; a lost
`leaving` would have been a drain that never began. **Found** when 60 servers on a starved machine never settled: one
logged that it was live, and no other ever did. The race is inferred from memberlist's source. **Fix.** Published is
what memberlist reports back (`session.notePublished`), so the next upkeep tries again.

## Overload outlasted its cause

**What.** At three times capacity goodput fell to a tenth, and stayed there after the load had gone. Later, with the
first gates, a starved server answered nothing for 20 s. **Found** by `TestThreeTimesCapacityIsRefusedAndThenForgotten`.
**Fix.** See [overload.md](../overload.md).

## Overlapping drains missed their notices, and majorities were lost

**Found** by `driftline.json --scale 0.1` on two-core servers: none of five drains kept its notice, and with the unannounced death at 57 s
some shards lost two copies. They refused honestly, but their objects were gone. At full size 3 of 10 drains were late. Several causes added up:

- A newcomer took shards from two leavers in mixed order, so the older one finished only when the younger did.
- Of a shard's two leavers, the plan moved whichever was listed first. The older one then waited on another region's newcomer.
- A shard with a dead member and a leaving one waited its turn among all the repairs, across regions, while the leaver's notice ran out.
- An empty newcomer took the shards to be empty, and didn't hurry. And one goroutine read every value of every copy.

**Fix:** the leaver with least left goes first, in the plan and in the newcomer's queue, and shards that a late drain would stop go before all others.
A drain can still be too slow for its notice; [sizing](../../docs/sizing.md) says how much is needed.

## A write waited out its deadline beside a member that had just restarted

**Found** by the soak, in 5 seeds of a million. A member that may not vote yet drops what it is sent. Everything else is sent
again, but an offer never is. If the offer had also lost, the write could take no second tag, and ended as *outcome unknown*
with a healthy majority. **Fix:** such a member declines the offer, which counts as no vote (`reconfig/decline_test.go`).

The same soak found, in 2 seeds, that the cache's queue kept a dropped copy's recent values alive, outside its budget.

## A 300 ms stall failed a write

**Found** by `TestHiccupsAtHighLoadRefuseNothing` on a quiet machine: one *outcome unknown* in each of two mixes. A write whose
offer had lost gave up as soon as the member with the verdict lagged. **Fix:** it waits 750 ms first. No write failed in the
next 15 mixes. The price is that such a write may now take that long, where it used to fail sooner.

## A fault during `init` left a server, or the whole cluster, waiting for ever

**Found** by the soak, in 5 seeds of 3 million. A server took the first cluster config that it was offered for life, so one that
accepted a cluster config which never started could not join the cluster that did (440973, 4680028). And `init` reported success once its
own disk knew of the start; if that disk then went, nobody knew, and a second `init` waited for the lost server (889395, 2779068, 4686721).
**Fix:** see [bootstrap.md](../bootstrap.md). Each cause has a script in `internal/lab/sim/bootstrap_test.go` that fails on the old code.


## Servers short of CPU accused each other without end

**Found** when `init` on 600 servers saturated their machine, and none became live. Missed probes made gossip, which made
more missed probes. **Fix:** a server whose own timers are late asks again before it accuses, and founders no longer all announce
themselves ([fleet.md](../fleet.md)).

## A relay kept sending writes to a neighbour that could finish none

**Found** by a test written on that suspicion. A server that was cut off from all but its neighbour still answered that neighbour's pings, and so
kept getting its writes, which all failed. **Fix:** a relay examines a coordinator whose answers are overdue
([speed-targets.md](../speed-targets.md#writes-that-are-relayed-to-a-slow-server)).

## Repair was too slow for a bad day, and 960 objects were lost

**Found** by `bad-day.json --scale 0.1` on separate machines, where a second disk goes 40 s after the first. A copy had one TCP connection, which
carries about 30 MB/s between regions. **Fix:** [spare connections](../spare-connections.md), and [packs](../packs.md). Copies now come back in 22 to 29 s there.

## `recover` threw away data that a stopped server still had

**Found** from outside, on a real cluster. A server slept while its shards moved to another. Then two disks were lost, and that other server was
stopped. Nobody who was up knew of the move, so `recover` at the sleeper started from its old copies, and the stopped server dropped its newer ones on
its return: 11 objects of 20 went back. **Fix:** `recover` refuses while any server that holds a shard is neither running nor named
(`TestRecoveryWaitsForAnUnnamedServerThatIsDown`). **That first fix was too little:** a script that started the server and tried again at once lost the same
data, 4 times of 4, as gossip called it running before its views had come. So `recover` now first hears from every running server. It can't ask for a server that no running one has heard of, so it also tells the operator to start them all.

## Steady deletes kept a slow newcomer from ever finishing

**Found** by reading, and then shown in the simulator: 40 fresh starts in 20 minutes, and no move. Each tombstone GC changed the view, and
the newcomer dropped its copy. **Fix:** it now says that it is warming, and tombstone GCs wait ([tombstones.md](../tombstones.md#tombstone-gc-and-newcomers)).

## A stall was counted as an overload

**Found** by `TestHiccupsAtHighLoadRefuseNothing`, once: a refusal, with no failed call. A relay's probes have short timeouts, so a stalled server
refused them where clients' calls waited in line. **Fix:** a probe may wait as long as a call, and only its sender is in a hurry; a peek is always answered.
The simulator shows two such refusals before the fix and none after (`TestAStallRefusesNotEvenProbes`), and what is counted hasn't changed.
**That this caused the one real refusal is an inference.** It never came again on the old code, in 26 logged runs and four more with eight times the stalls.

## A watch that the server ended kept its place in the token's limit

**Found** from outside, by a client written from `protocol.md`, which doesn't unwatch after an error. Once its watches had gone over `bytes_per_s`, it could
start no more on that connection. **Fix:** the connection's next watch first clears those that have ended. Until then they still count for the subject's other connections.

## The comparison with the baseline could not be run as documented

**Found** by following `compare/README.md` in a fresh clone. `compare/run.sh` built the revision `baseline`, a tag, and tags don't travel with a branch.
**Fix:** the script and the documents name the commit, `4202402`.

## The README's comparison with etcd left out two conditions

**Found** by checking the README against the run logs. Its p99 row set nine Theseus servers against three etcd members, and the server that it killed was etcd's
leader, which is etcd's worst case. It said neither. It also blamed the missed p99 at full size on the network, though a tenth of Driftline misses on one machine too.
**Fix:** the README and [the performance page](../../docs/performance.md) state all three.

## The demo had been made easier until it passed

**Found** by a review of changed tests. After it missed its notices on two contended cores, the demo was cut to 128 shards and half its rate. **Fix:** it is back at
its first size, which now passes on two cores ([measuring.md](../measuring.md#the-demo-on-two-cores)).

## Nothing was copied for a minute after most of a region died

**Found** with five copies on nine servers: two of a region's three died, and `status` showed 1,736 shards short of a copy and no move, though both
replacements were live. A third death 20 s later cost majorities. The plan waits a minute when most of a region is absent, in case that is a partition,
and it counted only servers that held a shard. **Fix:** an empty live server counts as present. A shard that can lose no other member no longer waits at all,
unless its region or its other members came back within the last 5 s, which is how the end of a partition looks. Testing that showed
a second bug: after a partition of over a minute, the first server to return began to copy its whole region
(`TestReplacementsShowThatARegionIsNotDark`, `TestAShardWithNoMarginDoesNotWaitForADimRegion`, `TestTheEndOfAPartitionMovesNothing`).

## A server in a crash loop was never replaced

**Found** by killing a server just after each start: after a minute and 54 starts it still had all its shards, and had voted in none. A server that was starting
was waited for without limit, and each change of state began the wait again. **Fix:** a start may take 10 s. A server that has started three times without staying up
for 10 s gives up its shards and takes no new ones (`TestAServerInACrashLoopIsReplaced`, `TestCrashLoopsAreDamped`).

## A rolled-back disk served a stale read while a peer that knew better was up

**Found** by review, in 5 tries of 48 on a real cluster. A restarted server gave its peers 2 s to object, and a timer says nothing about
whether a peer has been asked. Gossip dialled remembered addresses at random, so the 2 s could end before the one peer that had seen the lost
commits was dialled. A peer that stalled for a few seconds missed them as well. **Fix:** the server now waits for each member of a shard until
there is evidence that it is unreachable ([restarting.md](../restarting.md#how-long-to-wait-for-a-peer-that-has-seen-the-disk)). `TestARolledBackDiskWaitsForASlowObserver`,
`TestARolledBackDiskLooksForItsObserver`, and two planted bugs. Nothing had tested that a peer loads its ledger at a restart either: `TestAnObserverRemembersAcrossItsRestart`.

## Twins could both take the same seat

**Found** by the simulator's first form, and then hidden: it removed a stale server as soon as it began to copy a new shard. A newcomer consented after hearing from
one member, so two twins on two sides of a cut could both consent. **Fix:** consent waits until a majority of the shard has checked the disk, and the simulator
lets a stale server run up to that point ([simulator.md](../simulator.md#which-rollbacks-and-twins-are-injected)).

## A backup lacked an object that was never absent

**Found** by review. A listing caught up with a majority and then trusted its own copy, which is a read without its write-back phase. A delete that had
reached only that copy hid the object from a backup, and the object was still there after that disk was lost. **Fix:** a scan reads each tombstone in its range
atomically before it leaves the name out. `TestABackupLacksNoObjectThatWasNeverAbsent`; the simulator now requires a majority behind every omission.

## `backup s3://bucket/x` wrote a local folder named `s3:`

**Found** by review. It exited 0, so the only backup was on the machine that ran it. **Fix:** `backup`, `backup verify` and `restore` refuse a location that looks like a URL or
`host:path` (`TestRemoteStorageIsNotMistakenForAFolder`).

## The dashboard called the data safe beside a dead server

**Found** by pressing Kill in `theseus dev`. For 3 s the headline said "All data is safe", as it followed gossip alone, and the latency read "0.34× the floor":
the floor had risen at once, while the median still covered the five seconds before. **Fix:** the overview lists the servers that the mesh suspects, and
the headline says that they are not answering, as it does for those that `dev` has stopped. A ratio is shown only if the median is not well below the floor.
`TestPages` checks both, and failed on the old page.

## CI ran no long test, and the short overload test judged no overload

**Found** by reading the tests. `.ci/run` ran neither `-full` nor `-long`, so nothing ever ran the overload test's limits, or the sleeper test with its 50 reconfigurations.
The short overload test returned before its assertions. **Fix:** `./test.sh full`, which CI now runs, has every long form and a rolling upgrade. The short overload test requires
that servers refuse, and that nothing fails from 5 s after the burst. Its limits on speed are a subtest, which says that it is skipped. The short sleeper test still has
5 reconfigurations, as 50 take over a minute; the simulator's has 60.

## No test would have noticed a delete that was resent, or out of order

**Found** by reading the tests, which tried only puts. The code was right. **Fix:** `TestADeleteThatMayHaveLandedIsNeverAppliedTwice`, `TestADeleteKeepsItsPlaceInAPipeline`.

## Three more checks were looser than their first forms

**Found** by a review of changed tests: the simulator's leak check had stopped counting pools, `checkVersions` excused a put whose version was not its readers', and `7cf2c68` had changed a seed
and cut a cross-check to a quarter. **Fix:** the leak check, the seed and the cross-check are [restored](../test-changes.md), and `checkPutVersions` allows no such put, except during an upgrade.

## `recover` discarded the copies of newcomers and leavers

**Found** by review, in the simulator. A forced configuration was made from the surviving members alone. A running newcomer with a whole synced copy then dropped it, and so did a leaver
with a newer one, though `recover` had said that only what the dead servers held would be lost. **Fix:** `recover` [merges every copy](../recovery.md#using-everything-that-survives) on a running server first.
It reads set-aside disks too, which it could not before. `TestRecoveryKeepsARunningNewcomersCopy`, `TestRecoveryUsesASetAsideDisk`, and in the simulator `TestRecoveryKeepsALeaversNewerCopy` and `TestSalvage`.

## The last copy of a shard went with the next replacement

**Found** by review. A shard without a majority can't hand over, so its survivor's drain never ended, and the copy was lost when the machine was taken away.
**Fix:** the survivor leaves its copy with another server as an orphan, which moves on with each later drain. `TestTheLastCopiesMoveOnWithTheFleet`.

## Running out of descriptors set healthy disks aside

**Found** by review: idle connections used up two servers' descriptors for 3 s, and every shard lost its majority. Pebble reports a failed fetch of a value
only from `Close`, and the store preferred the error from parsing the empty value. EIO and ENOMEM did the same. **Fix:** a refusal is recorded where it happens, below
Pebble ([damage.md](../damage.md)). `TestARefusalIsNeverTakenForDamage`, `TestEveryFileOperationOfAStartCanBeRefused`, `TestARefusedFileOperationLosesNothing`.

## One bad value cost the whole disk

**Found** by review. A death and one latent flipped bit left half the shards without a majority, because re-replication read the bit. **Fix:** the copy keeps
the tag and its vote, and fetches the value from a peer. A corrupt table is rebuilt. `TestADeathAndAFlippedBitLoseNothing`, `TestRebuildNeverForgets`, five planted bugs.

## One broken table cost the whole disk, and `recover` could not read a disk with no manifest

**Found** by going through what a rebuild still refused. A table's footer, or both copies of one record, cost every vote of the server. And a set-aside disk was of no use to `recover` if its manifest was damaged,
and lost all its latest commits to one flipped bit in a log. **Fix:** [amnesia in single shards, and a reader that needs no manifest](../damage.md#when-something-is-missing-amnesia-in-some-shards).
`TestTablesWithNoFooterCostNoVote`, `TestABrokenTableCostsOneShardsVote`, `TestRecoveryUsesAShardThatLostItsVote`, `TestRecoveryUsesADiskWithNoManifest`.

## A drain exited 0 with nothing handed over

**Found** by review. The server met damage during its drain, started again as an empty one, and found that it held nothing. A drain asked for by `theseus drain`
was forgotten instead. **Fix:** the request outlives the server's identity, and the drain waits until no shard may need a disk that was set aside in the folder.
`theseus status` no longer says that such a folder can be wiped. `TestADrainHandsOverDespiteAFlippedBit`, `TestADrainOutlivesTheDiskThatItSetsAside`.

## A damaged server said that another was using its folder

**Found** by review, with 256 KB values. Pebble searched the corrupt block for its flipped bit for longer than `Close` waited, so the folder was still locked.
**Fix:** the store checks blob blocks before Pebble does, and waits for a damaged disk to close. The case "large values" of `TestADeathAndAFlippedBitLoseNothing`.

## More of the same kind

**Found** by refusing each file operation in turn, and by reading the code around those.

- A corrupt block in a blob file made Pebble panic when it collected that file's garbage, after every restart too (`TestACorruptBlockDoesNotStopGarbageCollection`).
- A second set-aside deleted the first, which could hold the last copy of a shard (`TestEverySetAsideDiskIsKeptAndCanBeRead`).
- A set-aside disk was deleted when no shard looked short of a copy, even if gossip only took its server to be up (`TestASetAsideDiskIsKeptWhileAShardNamesIt`).
- A record from a newer release was taken for damage, so a downgrade could set a healthy disk aside (`TestAnUnknownRecordIsNoDamage`).
- A lock that the system refused was reported as another server's, a refused listing at the end of a start made Pebble panic, and a set-aside went on after a failed fsync.

## The power-cut test passed without a power cut

**Found** by review. Without a loop device it was a plain kill, so a server that never called fdatasync passed the whole suite. **Fix:** a test that lacks its real
disk is skipped, `test.sh` lists it, and in CI it fails. `TestTheShippedStoreCallsFsync` needs no root: a seccomp filter fails fsync on one file, and the write must fail too.

## A restarted server crashed

Restoring the node read the cluster clock, which belongs to the mesh, before the mesh existed. The simulator's host has no such order,
so only a real restart showed it: the dashboard's test in a browser. The host now gives the wall clock until the mesh has started.

## One flipped bit turned a put into a delete

**Found** by flipping bits of a request other than its value, on a connection without TLS. An acknowledged put deleted its object or landed on another, and a get returned
another object's value with a valid checksum. The old test flipped only values. **Fix:** frames carry a CRC-32C and their length twice, whenever both ends know how, in both clients
(`TestWithoutCredentials`, `TestEveryFlippedBitIsCaught`, and TypeScript's `TestCalls`). A frame that is skipped unread is checked too, or a damaged id could call another write "not applied".
The links between servers already checked whole frames and greetings. Gossip's envelopes and streams have no checksum of ours, and decide no answer.

## Listings invented names

**Found** by listing names that aren't UTF-8 over HTTP: JSON replaced their bytes, so two names became one that nobody wrote. `list --json` and the TypeScript client did the same.
**Fix:** JSON has such names percent-encoded, in a field of their own, and TypeScript escapes them as lone surrogates (`TestWithoutCredentials`, `TestCalls`).

## Callers with no token could stop a server, in three ways

**Found** by attacking a secured cluster. An HTTP request with many headers and a body that never came held 1.3 MB for ever. An inline Redis command of short words took 64 MB.
Silent connections used up the descriptors, which the store took for a failed disk. **Fix:** [one budget for all ports](../unauthenticated.md), with descriptors in reserve
(`TestTenThousandCallersWithNoToken`, `TestManyWordsCostNoMoreThanTheirBytes`, `TestDescriptorsAreKeptForTheStoreAndPeers`).

## One headset could stop the cluster, by filling disks or memory

**Found** with an ordinary token. 357 writes of 1 MiB stopped two of three servers, which then wouldn't start. Names of 1 KB filled memory while `status` showed next to nothing.
**Fix:** [a full server refuses growth](../full-servers.md), and says how close it is (`TestAFullDiskRefusesGrowthAndServesTheRest`, `TestNamesAreBoundedAndShown`).

## Careless claims granted everything

**Found** by signing what a buggy login service might. `"read": [null]` read every name, `"ADMIN": true` made an administrator, and an `exp` in milliseconds never came.
Repeated keys and misspelt limits were accepted too. **Fix:** claims are read strictly (`TestDoubtfulClaimsRefuseTheToken`).

## A web page could use an open cluster by DNS rebinding

**Found** by sending another site's name as both `Host` and `Origin`, which counted as the server's own page. **Fix:** without TLS, the `Host` must be one that nobody else could
point at the server. That is checked when there is no `Origin` too, as a page's reads carry none (`TestWithoutCredentials`).

## `--emulate-rtt` let callers kill the server

**Found** by reading. The flag can come from the environment, and it turned on `/debug/die-at`. **Fix:** only `--allow-faults` does (`TestEmulatedDelaysDoNotAllowFaults`).
## A shard stayed short of a copy after its stand-in died

A server that had been voted out tried once in each view to take its seat back. If that failed and the stand-in then died, the plan could choose the same server
as the newcomer. It refused, because it still had its kept copy, and nothing else ever moved. Found by the simulator, in one seed of 150,000 (121268, at `abf0727`).
The server now keeps trying, and drops a copy that is too old to rejoin. `TestStandInsThatDieAreReplacedByTheSeatsOwner` guards it.

## With five copies, a cut-off region set off some copying

**Found** by a new test, three times of three: up to 83 warm-ups for 64 shards, on both sides of the cut. Gossip gives a region's servers up one by one, and the first
look like ordinary deaths. With three copies their successors are behind the same cut, so nothing happened. With five, a successor may be in another region.
**Fix:** a server starts such a move only once some server of the dead one's region answers a probe. An absent server is also waited for while its neighbours have
just returned. The test then failed once more, with one shard: balance had acted on the loads that the withheld moves would have left, which it no longer does
(`TestACutOffRegionMovesNothingWithFiveCopies`, `TestNothingIsBalancedAheadOfARereplication`, `TestTheLastToReturnFromAPartitionAreWaitedFor`).

## A slow source answered only the fetches that had been given up

Found by the simulator, whose servers may copy at only 200 bytes a second: a shard's anti-entropy never came to rest. Four members pulled from one, whose pacer's queue
then held more than a pull's timeout of work. Each puller gave up and asked again, and the source went on answering the oldest requests, which nobody wanted any more.
This is congestion collapse, and it would have wasted a real drain's rate in the same way. A source now drops, free of charge, a fetch that has waited for longer than its puller does.

## A newcomer that was voted out at once dropped its copy

Found by the simulator. A server consented to join a shard and was then cut off, so the first view that it heard of already had a stand-in in its seat.
It knew of no configuration in which it had been a member, took any earlier tombstone collection for one that it had missed, and dropped a good copy
before the stand-in had one. Its warm-up now counts as evidence of the collections that it covers.
## Retries: one client could stop a server's writes, and one death could cost a put its version

Both were found by the outside check within minutes of `a9cd7b8`. An attempt dated far ahead waited while it held an admission permit, so a burst of them shut every other
write out (`TestForgedRetriesHurtNobodyElse`). And an inquiry counted a member that had just left by an ordinary handover as missing, beside the dead one
(`TestARetryOutlivesADeathAndAHandoverTogether`). [retrying-writes](../retrying-writes.md#wrong-at-first) has the fixes.

## A flood of expiries shut clients out

The limit on expiries was 64 a tick for each shard, which with 2,048 shards is no limit, and expiries bypass admission control. With 100,000 objects due at one
instant, three servers answered nothing for over 21 s. A reviewer's experiment found it. The limit is now on the expiries that a server has under way.
The first such limit was refilled only at each tick, and in a backlog every member took the same objects, so 100,000 had not gone after 90 s. They now take 9 s.

## The loser of two twins could never drain

Its set-aside disk has the winner's id, and a drain waited until no shard named that id. The outside check found it. The id no longer counts while another server is linked under it.

## An update was refused for a moment after a death

A peer that gossip had just removed counted as being of an older release, so the cluster seemed to be in an upgrade. The outside check found it.
## Under overload, a dead member's vote was not restored

**Found** in an overloaded run at full size, where a swap took 44.6 s and four shards lost their majority. Paxos livelocked on slow syncs, and observers that stalled often never reached a verdict.
**Fix:** see [stand-ins](../stand-ins.md#overload). `TestStandInsAreInstalledUnderOverload` fails without it.

## Overloaded servers exited, and blamed their disks

Found at full size, on machines whose hosts withheld 30 to 50% of the CPU. Five servers stopped with "a write has taken over 10s" on disks that did 400 MB/s, and majorities were lost.
There were two faults, both older than the overload that showed them.

- A flush yielded after every 256 KB, to let requests run. With thousands of goroutines waiting, each yield cost a whole round of them, so a flush took over 10 s and Pebble stalled all commits.
  Now the longer a write and its yield took, the larger the next write. `BenchmarkStarvedFlush` flushes 48 MB while every goroutine waits 50 ms for its turn: 10.2 to 10.3 s before, and 0.9 to 1.1 s after.
- Any commit that took 10 s failed the disk, even one that only waited for a flush. Now one file operation must have been stuck for that long too (`TestASlowFlushIsNoFailingDisk`, `TestAFlushThatHangsOnTheDiskFailsIt`).
  A commit that takes five minutes still stops the server, whatever it waits for.
## A retried write was acknowledged and lost

**Found** by the simulator, in one seed of several hundred thousand. A retry that hears too little succeeds without a version once a later write has overwritten it, and it took any tag
above its query's result for a later write. The query's quorum had dropped an old tombstone, and so found nothing. The third member then sent that tombstone back. The delete was dated after
the write's lease, because clocks were skewed. By reading we found a second way in, which needs no skew: an update that finds no record makes up a base at `Horizon.Collected`, and that base passed for a plain write.
**Fix:** only a tag above the floor counts. `TestOnlyAVersionAboveTheFloorOverwritesARetry` has both cases.

## A Redis pattern could take a server's CPU for free

**Found** by reading. Matching a 1 KB name against `*[aaa…]b` takes two million steps, and `SCAN` and `PSUBSCRIBE` charged nothing for them. So an ordinary token could keep a core busy with each of its 16 connections.
**Fix:** steps beyond eight for each byte of the name count against the token's byte rate (`TestAttacks/Redis_patterns`).

## A watcher kept the encodings of a place's whole state

**Found** by reading. A batch caches its encoding, and a watcher's queue kept every batch of a state until the last had been taken. A slow reader of a 32 MiB place so held up to that much again,
or six times as much in JSON, outside every budget. **Fix:** the queue forgets what has been taken (`TestAWatcherKeepsNoBatchThatItHasTaken`). Watchers who joined together still share batches, so the slowest keeps what the others have had encoded.
## A slow put was lost under a create

**Found** by reading, beside the bug above, and confirmed by scripts. Two million seeds had not reached it. An update creates an absent object at `Horizon.Collected`, because tombstone GC has spread every version below that time.
But a put may have taken its tag and be stored nowhere yet, as when its offer is lost or its coordinator dies. If it stayed so for a whole GC, it was then stored or adopted below the create.
A put of 5 and an add that returned 1 both succeeded, and the object held 1.
**Fix:** no member is the first to store a tag under its floor while the object is absent or deleted, and a create never counts as overwriting a put (`missedByGC`). A first attempt that is refused for this reason
is made again with a new tag. A retry that can't rule out the old tag ends as unknown, unless a plain write overwrites it. `internal/core/register/horizon_test.go` has three scripts. `spec/create.pml` is the model.

## Six failures of progress in two million seeds

[The soaks](../runs/soaks.md#retries-updates-and-stand-ins) list the seeds.

- **A write ended unknown, though its acceptor was up.** The vote log took a version for part of a bulk copy if it was ten seconds older than another, and didn't log it. With skewed clocks that hit
  offers too, so the acceptor could not tell a retry that it had stored the guess. An accepted offer is now always logged (`TestAnAcceptorReportsAnOldTagAsStored`).
- **A shard with two of five members dead was never repaired.** A removal of a live member wasn't viable, and took a new ballot at each attempt. So it outbid the dead member's replacement for ever.
  It now keeps its ballot (`TestARemovalThatIsNotViableKeepsItsBallot`).
- **Sequencers duelled for ever.** A new sequencer's read waited for the next batch, by which time a rival had taken over. Its first read now starts at once (`TestANewSequencerReadsAtOnce`).
- **Sequencers caused a storm of messages.** A member that got a late submission from the sequencer itself started a new ballot, on which every member submitted all its updates again.
  A submission now names the ballot that it was meant for (`TestALateSubmissionFromTheSequencerStartsNoBallot`).
- **A write was refused during a short stall of the disk.** Peers' messages had filled the queue of events that wait for the time bound. Requests now have room of their own there.
- **A write with a long timeout ended unknown.** Its offer was lost and the retry budget was empty, so it was retried only at half its 30 s, when the members had forgotten their votes.
  A retry is now free at half the retry window. These last two have no script. They were checked by replaying their seeds with just these fixes.

## Watches of a large place froze its servers

**Found** by reading, and then reproduced. Each watched prefix is listed by every member every 1.5 s, and a listing went through all the names of the shard, in the engine.
With 100,000 names in one place and 1,000 watches of empty prefixes within it, the p99 of an unrelated put went from 4 ms to its timeout of 5 s. A default token allows that many watches.
**Fix:** a shard with over 2,048 names keeps a sorted index. The same run then had a p99 of 3 ms, against 5 ms with no watches.
Each figure is from one run of three servers on a busy machine.

`List` had the same fault, which is older: it sorted all of a shard's matching names for each page. Sixteen pages a second of that place raised the same p99 to 435 ms.
Keeping only the lowest names on the way gave 38 ms, but still looked at every name, which a token isn't charged for. A page of a large shard now comes from the same sorted index
(`TestAPageOfALargeShardLooksOnlyAtItsOwnRange`). The same run then had a p99 of 3 to 4 ms, against 3 ms with no listing, and a page took 2 ms where it had taken 222.

## A damaged value that no other member ever had stayed damaged

**Found** by `TestADiskNeverVotesWithWhatItHasForgotten/tables_flipped`, which failed once at `f86dcc1`: one value was still damaged after 90 s. The server had probably been killed while it alone held a write.
A script of that fails every time, in the simulator and on real servers. The copy kept voting with the tag, so reads of the object failed until it was written again. `4d7cf3e` set the whole disk aside instead.
**Fix:** the copy [retracts](../damage.md#if-no-peer-has-the-value) such a tag (`TestADamagedWriteThatNobodyElseHadIsRetracted`, `spec/retract.pml`).

## One unreadable value left its whole shard short of a copy

**Found** by reading, and in one seed of the soaks. If the only other copy of a damaged value was on a server that was down, no fill or backfill could end. And a repair asked only members, though
a server that had been voted out might have the value. **Fix:** after 30 s the tag travels alone, and a former member hands the value back before it drops its copy (`TestAnUnreadableValueHoldsUpNoHandover`).

## Just after `init`, a change to five copies could be refused

**Found** by `TestTheNumberOfCopiesChangesUnderLoad`, once at `f86dcc1`: with four servers up, the refusal said that there were three. Gossip still showed one as waiting.
**Fix:** a running server that is a member of a shard counts as live for this check.

## A client gave up on a server that was back within 0.1 s

**Found** by `TestADeathAndAFlippedBitLoseNothing/small_values`, in CI and then in one run of twelve on busy cores. The server rebuilt its store, and refused requests until a peer had checked its disk.
Sixteen reads were under way on one client. Its retry budget, which is meant for overload, allows ten, so the others failed with 90 s of their deadlines left. Any restart could do that to a client with nowhere else to go.
**Fix:** such a refusal is marked `not_ready`, and all three clients retry it until the deadline, outside the budget (`TestCallsWaitForARestartedServer`, and a rule in the conformance suite).
A Redis or HTTP caller still gets the error, which says that nothing was applied.

## Three calls failed after a clock had run ahead

**Found** by a million seeds at `fd2524b`. In all three, clocks were up to an hour apart, and the fastest had left its time on an object or a shard. No answer was wrong.
Each fix was first applied alone to that commit, where its seed then took the same course until the faults had ended, and passed.

- **No member could vouch for a write (30091816).** A member's report to a retry is complete only if the write was born after every tag that the member has forgotten.
  The relay took that time from its own clock, though the write's tags were an hour later, so every report was incomplete. A death then left the write unknown.
  **Fix:** a relay's write that expires with nothing in doubt starts again as a new write, born at the time that the object needs (`TestADeathFailsNoWriteToAnObjectThatIsDatedAhead`).
- **The first coordinator kept a write's tag to itself (30651904).** Its offer was lost, and the only other live member had been told by a retry to refuse its vote. That member wasn't silent, so the
  coordinator waited for a verdict until its deadline. The retries had incomplete reports, as above, and needed the tag from that coordinator.
  **Fix:** an attempt that hears of its own retry gives up and names its tag, unless it knows of a higher one (`TestALostOfferFailsNoWriteInAShardThatIsDatedAhead`).
- **An update was hedged for 30 s, and refused each time (30269440,** and three seeds at `04f77c7`**).** Its id was older than the object's window. One attempt was pending at a dead member,
  so the relay took no refusal as final. At the deadline it dropped the time that the refusals had named, and its caller could do no better next time.
  **Fix:** after such a refusal the relay sends nothing more, waits only for attempts that may still be answered, and passes the time on (`TestAnUpdateOutOfItsWindowDoesNotWaitForADeadMember`).

**What is left** needs a cluster clock that is more than 10 s behind times that are stored, and a fault as well. That update still ends as unknown: the dead member may have applied it, and the
record may have been forgotten since. And a write whose coordinator dies still ends so if the members have forgotten a tag that is later than its birth. Real servers' cluster clock
no longer goes back (`023284a`), even across a restart, so they are behind only until they hear from the server that is ahead. The simulator's clocks stay apart.

## The same outcomes were written to many pages

**Found** in seven seeds of a million at `04f77c7`, whose servers were not at rest a minute after the last fault. They copy at 200 bytes a second, and were still copying or paying for
pages of [outcomes](../read-modify-write.md). Each seed had written 22 to 45 pages, 11 to 26 KB in all, and most of those repeated an earlier page. With no time limit, all seven came to rest.

- In six seeds, sequencers were replacing each other. Each wrote the outcomes that it had adopted to a page of its own, and was replaced before a chosen proposal named that page.
  **Fix:** a sequencer writes no page until one of its proposals has been chosen (`TestASequencerWritesNoPageUntilAProposalIsChosen`).
- In the seventh, a page was slow to reach a quorum. The sequencer gave up on it 21 times, and each time wrote a larger one. On real servers that is up to 2,048 outcomes a second for each hot object, just when the disks are slow.
  **Fix:** it waits on for the first page (`TestASlowPageIsWrittenOnce`).
- One seed also fetched each value several times, from chunks that had waited half a minute for the pacer.
  **Fix:** a chunk is checked again when its turn comes, and costs nothing if its values have arrived (`TestAPullDoesNotPayForWhatHasArrivedMeanwhile`).

These fixes change a seed's course from its start, so the seven can't confirm them. Nor did the million seeds at `fd2524b` have this failure, perhaps because `374006e` had made duels rarer.
In 2,500 seeds with updates and that copy rate, the 99th percentile of the bytes in pages on one disk fell from 3,216 to 2,108.

## `recover` overlooked a set-aside disk

**Found** by `TestRecoveryUsesASetAsideDisk`, once, on busy cores: acknowledged objects were missing after the recovery. The disk's new server had joined 27 ms before, and the census skipped
servers that gossip still showed with no cluster. **Fix:** the census waits for those too (`TestARecoveryHearsAServerThatHasJustJoined`).

## A newcomer waited for ever for a swap that never came

**Found** by seed 41278456 at `a7e5aa9`. A newcomer puts off its proposal while a member is overdue, so that a stand-in's swap can go first. This one's timers
all ran late, so it found a healthy member overdue each time it looked, and a drain never ended. **Fix:** a handover yields for 3 s at most in each view (`TestANewcomerDoesNotYieldForEver`).
## A replayed attempt was applied twice

**Found** by reading, and confirmed on real servers. The bytes of one attempt, sent again within its lease or up to 2 s after, took a second tag. A value that had been overwritten came back. Our clients never replay, and the protocol merely forbade it.
**Fix:** an attempt is [bound to its connection](../retrying-writes.md#replays) (`TestAReplayedAttemptIsNeverApplied`).

## A failed tombstone GC stayed in memory

**Found** by the simulator's check of idle servers, in seed 41422065 at `51a8983`. A GC whose proposal got no majority was given up, but the proposal still referred to its list of tombstones until the shard's view
next changed. That is one batch for each shard at most. **Fix:** the GC's timeout lets go of it (`TestAFailedGCKeepsNoListOfTombstones`).

Seed 41507910 at `642c647` found a second such leak. The cache's queue keeps an object of a dropped copy until its turn comes, and the object kept what it knew of its peers, which now includes lists of versions.
**Fix:** closing the copy drops that too (`TestTheCacheKeepsNothingOfADroppedCopysPeers`).

## Two planted bugs had slipped out of the simulator's reach

**Found** by running every planted bug. A write that ignores the floor had been caught in one seed of 70, as a write that expired for ever. A fix for progress then hid that symptom, and 20,000 seeds missed the bug.
A retry that stores its tag under a collected tombstone was caught in one seed of 10,000. **Fix:** two targeted faults, `raceCreates` and `retryAfterDelete`. The bugs are now caught in one seed of about 350 and 700.

## A Redis `DEL` made a cluster unfit for servers of the release before

**Found** by one failure of `TestUpgrade`, with faults while the builds were mixed. By its logs, the running servers were all new for a while, so Redis deletes were made as updates. Empty servers of `4d7cf3e` then joined.
They can't parse an update's tag, dropped those messages, and a drain waited until they were upgraded. The application had used no new feature.

**Fix:** in a cluster that still admits older servers, a server makes `DEL` an update only after a client has explicitly asked it for one (`admitUpdate`; `TestDelMakesNoUpdateWhereLegacyServersMayJoin`).
On real servers, a drain onto an older server after 20 `DEL`s was stuck for the 30 s that we watched before the fix, and took 1.6 s after it.
Until such a request `DEL` is a read and a plain delete, and rivals may both count 1. We rejected a waiting period after the last older server, which only moves the problem.

**Still open:** after an explicit update, nothing keeps an older server out of a cluster that was founded by `4d7cf3e`. It costs progress and no data. That needs a cluster version that is agreed on and stored.
They can't parse an update's tag, dropped those messages, and a drain waited until they were upgraded. Nothing keeps such a server out. **Not fixed:** start no older server once every running one has been upgraded.

## A server of a region that had been cut off began to copy four shards

**Found** by `TestACutOffRegionMovesNothingWithFiveCopies -full`, once, at `663d562` on two starved cores. It cost some copying, and no answer.

**Probable cause,** by reading, since the logs don't show it. When a cut heals, the far side's news that this region is dead arrives too. A neighbour is then absent until it denies that,
and its shards have just regained their majority. The holds for the end of a partition looked only at the absent server's own region, which had never seemed dark from inside.

**Fix.** A server that has only just gone absent is not replaced while another member of the shard has only just returned (`placement/hold.go`).
`TestANeighbourIsNotReplacedOnStaleNewsFromBeyondAHealedCut` fails without that. The fault test passed once afterwards, which proves little, since it usually did.

**That guess was wrong, or not the only cause:** the test failed again on busy cores, with three shards. The copying began at the *start* of the cut.
A server doesn't replace an absent member while no listed server of that region answers a probe. A server of an older release answers no probes, so one of those turns the check off.
When gossip gave a server up, the mesh forgot it a moment before the node did, and the mesh calls every peer that it doesn't know *legacy*. A plan that was made in that moment saw no partition.

**Fix.** For a peer that the mesh doesn't know, the release comes from the node's own list of members (`host.Peer`; `TestAMemberThatTheMeshHasForgottenKeepsItsRelease`).
We widened the moment to 300 ms with a sleep. The fault test then failed 8 runs of 8 without the fix, and none of 10 with it.

## A write on a removed copy waited out its deadline, and delayed the server's return

**Found** in `TestADeathFailsNoOperation -long -typescript`, run by itself at `64e18f3`. In 4 of 17 such runs the cluster took about 47 s to settle, where it usually takes 3 s. No answer was wrong.

**Cause.** A server is frozen while it coordinates a write, and is voted out. Its copy is dropped only when it has no open operation, and the server can't rejoin the shard before that.
The write stayed open until its deadline, of up to a minute. A script reproduces that in two ways:

- After a tombstone GC the members ignore the removed copy, which is behind the fence. The traces of the real runs fit this case.
- The offer was lost, and a later write has passed the guess. The attempt waits for a verdict, or for news that it was retried. But an inquiry goes only to members.

**Fix.** A copy that the members have released gives its writes 2 s, and then leaves them to a retry (`Shard.retire`; `TestAStuckWriteDoesNotKeepARemovedCopy`).
To give them up at once, as it does reads, would turn the last writes of every planned handover into retries.

## Two of four members could not retract a damaged write

**Found** by seed 50348666 at `64e18f3`. A fall from five copies to three was at four members. One was dead, and another alone had a write, which it could not read.
A retraction waited for a majority of the *others*, which is three of four. So the handover waited for the value, listings failed meanwhile, and in the end the tag would have spread and cost the object.

**Fix.** The others need only meet every majority, and two of four do (`Config.MeetsEveryMajority`). With three or five members nothing changes. `spec/retract.pml` now has four members too.
Its search of three handovers among four (`-DFOUR -DPROMPT`) has 25 million states, so we ran it by hand. It passed, and caught `-DCOUNTS_ITSELF`.
The seed passes with this fix alone (`TestADamagedWriteHoldsUpNoFallToThreeCopies`, `TestTwoOfFourMembersAreEnoughForARetraction`).

## A coordinator knew that a guess was valid, and told nobody

**Found** by seed 50362641 at `64e18f3`. Two of five members were dead, and a third had restarted without its vote log. A write's guess got its three votes, but another write's retry
had just raised the cutoff, so the coordinator gave up. A later write then passed the guess. The retry could show neither that the guess was valid nor that it was unread, and ended unknown.

**Fix.** The coordinator logs the guess as valid before it gives up, and a retry adopts a valid tag without complete reports. No message changes. `spec/write.pml` has this as `LATE_VOTES`.
The seed passes with this fix alone (`TestARetryAdoptsAGuessThatGotItsVotesTooLate`). If the guess was *not* shown to be valid, three members that are dead or have forgotten [still leave a write unknown](../retrying-writes.md#what-is-left).

## With five copies, an offer went to a member that its coordinator knew to be dead

**Found** by tracing the writes that took over 600 ms when one server failed. Each member on an offer's path chose the next hop, and might not suspect the dead one yet. The coordinator did, and so did not watch it. Such writes took up to 1.2 s. None failed.

**Fix.** The coordinator [names the second hop](../retrying-writes.md#who-chooses-an-offers-second-hop) (`TestAnOfferAvoidsAMemberThatOnlyItsCoordinatorSuspects`).

## A disk that was half empty refused writes for 13 s

**Found** by `TestAFullDiskRefusesGrowthAndServesTheRest -full`, in one run of two at `64e18f3`. Writes were still refused after the test's pause of 12 s, with 290 MiB on disks of 800. It usually reaches 550.

**Cause,** from the code and the times in the logs. Pebble's old logs take much of a small disk. The reclaimer takes one step every 5 s, and dropped those logs only in a step with no compaction.
Each change of fullness asks for a compaction. So a server that became nearly full in one step and full in the next got its room back only in the third.

**Fix.** On a filling disk, every step drops the old logs first (`store/reclaim.go`). No test forces that order of events.

## Hiccups at half of capacity caused refusals

**Found** by `TestHiccupsAtHighLoadRefuseNothing/small_reads -full`, in one run of two at `64e18f3`. Servers refused 12,144 requests, 7,813 calls ended unavailable, and p99 was 1.5 s.
A build was running beside it. Six plain attempts to reproduce it passed, but a longer stall, a frozen disk and busy loops each did so. We can't tell which of those that run had.

**Cause.** Any request that had queued for 1.25 s was taken as proof of an overload. Writes that outlasted their leases also used up the clients' retry budgets.

**Fix.** A queue that the server can soon work off may wait 2.25 s, and such writes are retried outside the budget ([the whole story](../busy-servers.md#slack-for-a-stall)).

## One server in twenty began with its heap resident

**Found** while tracing why the benchmark's generator sometimes began a second late. Six servers in 100 had over 700 MB resident just after starting, instead of 38. `4d7cf3e` does the same.

**Cause.** Go clears the whole of a large allocation if it begins in a page that was used before. The server and the generator both relied on such a block staying untouched.

**Fix.** The blocks are made in pieces (`internal/ballast`; [the whole story](../busy-servers.md#the-collapses-began-in-the-load-generator)).

## A region never got its turn at a contended object

**Found** by `TestOneOfFiftyRivalsWinsTheBall -full`, in which the regions won 99, 1 and 0 rounds. No answer was wrong.

**Cause.** A member that had lost a create was listed as a loser of creates, and so its lost swaps were never counted. The list was also forgotten whenever the object rested.

**Fix.** Creates and swaps have a queue each, and the queues are part of the agreed state ([the whole story](../read-modify-write.md#the-first-turns-were-fair-only-by-luck)).

## A mass expiry had reads refused

**Found** by `TestNobodySeesAnObjectAfterItsTime -long` on two cores, in one run of four. Reads and conditional puts ended unavailable. None showed an overdue value.

**Cause.** Each read of an overdue object ran an update, and sweeps that nobody waited for took the rest of the CPU. The reads waited for admission until they were refused.

**Fix.** Such reads share a sweep, and the other sweeps yield to them ([expiry](../expiry.md#work-that-somebody-waits-for-goes-first)). With one core for three servers, reads were still refused in one run of 17.

## A drain's stand-ins aimed to finish after its notice

**Found** by tracing drains of five copies, after 15 of 40 had missed their notice at full size. Nothing was lost, but those shards had four copies for up to 27 s.

**Cause.** A stand-in's fifth copy had 15 s from the swap. A drain swaps at 20 s of 30, and can't end until its stand-ins have their copies.

**Fix.** That backfill has the drain's deadline, and healthy shards of five copies are swapped later ([late drains](../late-drains.md)).

## A hedged swap waited for the same turn until its deadline

**Found** by review, and shown in the simulator with no fault at all. A swap with no rival under way failed after 5 s in 6 scenes of 40, all with two regions 4 ms apart. No answer was wrong.

**Cause.** A put that is held for another member's turn becomes overdue, and its relay may hedge it through that very member. The sequencer held the copy too, as it should.
But when the wait ran out, it took the copy for that member's own put, and so let the member keep its turn. It then held both copies again, and so on.

**Fix.** A copy of a held put keeps no member's turn (`holdsPutOf` in `update/turns.go`; `TestAHedgedPutDoesNotRenewTheTurnThatHoldsIt`).

## A replaced table hid later versions from `recover`

**Found** in a review, by reading random disks without their manifests. Of 600, six gave older versions of objects whose newest lay in a sound table. No vote was involved.

**Cause.** The scavenger ordered a key's versions by Pebble's sequence numbers, which Pebble sets to zero in its deepest level. So a table that a compaction had replaced, and that a crash had left behind, won over the one that replaced it.

**Fix.** Beside a zero, the higher tag wins (`TestAReplacedTableHidesNoLaterVersion`). Removals and records have no tags, so such a table can still show an object that was removed, hide one that was removed and stored again, or give an older record.

## A partial rebuild deleted files that `recover` could have used

**Found** in the same review. A rebuild that cost some shards their vote copied only what Pebble could still read, and then deleted the old files. Their logs and blob files often had later versions.
That mattered only if such a shard also lost its majority.

**Fix.** The rebuild first runs the scavenger for the shards that it can't prove (`TestAPartialRebuildKeepsWhatTheOldFilesCouldGive`, which failed before).

## A restart that lost its disk was waited for, for three minutes

**Found** from outside. A server announced a restart, found a table cut short, set its disk aside, and was back under a new id within a second. Its peers kept the old id's seats for the whole three minutes that a restart is given.
So four shards of twelve had no margin beside an idle server. A second damaged disk 37 s later cost three of them their majority. A restart is just when damage is found, so this was likely in any upgrade of a bad disk.

**Fix.** Another id at a restarting server's address ends the wait (`expectedBack` in `node/membership.go`). `TestARestartThatLosesItsDiskIsNotWaitedFor` timed out before.
No message changes, and an empty disk is covered too. The alternative was for the new server to name the id that it had set aside, which a wiped disk can't do.
**A server that comes back with both a new id and a new address is still waited for.**

## Sleepers were slow to catch up on starved cores

**Found** by `TestSleepersCatchUpInOneJump -full`, which failed two runs of four while four suites shared eight cores. On a quiet machine it took 0.7 s of the 3 s allowed.

**Not fixed.** We blamed the client, which started another dial every 200 ms. It backs off now, and that was no cure. The table has one run each of a shortened form of the test, with all servers and 3,000 clients on the given cores.
Waking them simply takes more CPU than a few cores have in 3 s, so the test needs the 16 cores that `./test.sh long` asks for.

| cores | `417efe0`: all served in; first reads that failed; dials each | with the back-off |
| --- | --- | --- |
| 2 | 10.8 s; 2,981 | 5.3 s; 2,554 |
| 3 | 4.0 s; 1,021; 9.1 | 5.4 s; 2,330; 7.9 |
| 22, shared with other work | 1.9 s; none | 1.5 s; none |

## A client could crash a majority with two attempts at one put

**Found** from outside. Any token that might write could send two attempts with one id, the second born after the first had ended. Two servers of three panicked.

**Cause.** The second attempt's inquiry found the first one's tag and adopted it, though the tag lay outside the attempt's range. An assertion then stopped the server. Attempts that arrive in the wrong order did the same from the other side of the range.

**Fix.** The write's id covers `Born`, so such attempts are two writes. And an inquiry that finds a tag outside its range ends the attempt, as a Paxos proposer does that meets a higher ballot.
`TestForgedAttemptsReachNoAssertion` draws ids, ranges and their order at random, and panicked before.

## The vote log grew with every handover

**Found** in `workloads/rollout.json`, where p99 passed a second after 25 s. In one run of two, 100 shards then lost their majority.

**Cause.** A member that left handed its vote log to those that stayed. They appended all of it, duplicates included and with a fresh age, and handed it on in their turn. So the log grew 1.8 times with each handover.

**Fix.** An heir takes only the entries that it lacks, and a leaver hands on none whose tag is older than the retry window (`TestHandoversDoNotMultiplyTheVoteLog`, `TestAnOldVoteIsNotHandedOn`).
## `PSUBSCRIBE` heard nothing of a key that was set and soon deleted

**Found** from outside: 31 to 42 keys of 50 had no notification. A place's mirror read the key only after the delete, and left out the deletion of an object that its watchers had never seen.

**Fix.** The mirror sends every new tombstone (`TestAnObjectThatCameAndWentUnseenIsSentAsDeleted`). The native clients already drop the deletion of a name that they never showed.

## One fast clock deleted data

**What.** A newcomer whose clock was two hours fast removed every object that had an hour to live. The cluster clock followed the fastest
server by any amount, and stayed ahead after that server had left. **Found** by a review from outside. **Fix.** The cluster clock is a median
([clocks.md](../clocks.md)). `TestOneWrongClockChangesNoExpiry` shows it.

## Expired locks were renewed just after a restart

**What.** For half a second after its start, a server took nothing for expired, in case its own clock was wrong. So a lock that had fallen due
while all servers were down could be read and renewed. **Found** by a review from outside. **Fix.** The wait is gone, since peers now set a server's
clock before it serves. `TestNothingOverdueIsSeenAfterARestart` shows it.
## A damaged copy took its seat back, and an acknowledged value was lost

**Found** by seed 53204889 at `417efe0`. A member alone had a write, could not read it, and was voted out. It then took its seat back from a sound stand-in, and another member died.
Nobody could now tell that the write had never finished. After 30 s both healthy servers took its tag alone, which overwrote the last copies of the acknowledged value.

**Fix.** A returning copy reads the versions that its source lacks, and takes no seat from a running stand-in while it has any damage (`TestADamagedCopyLeavesItsSeatToTheStandIn`).
The same dead end can be reached without a false alarm, by damage and a death together. So a tag alone no longer destroys a value: the puller first saves it under `lost+found/`, as an ordinary object of the same shard.

We considered removing the return of a seat altogether. Every crash with a quick restart would then copy the server's data twice, where `TestAFalseAlarmIsCountedAndCopiesLittle` allows half of it once.
We also considered never taking a tag alone. One unreadable object would then leave its whole shard without a margin for good.

## Stand-ins left their region

**Found** from outside. After late drains in region c, shards had two members in b, though c had a healthy server. The loss of b then cost 306 shards their majority.

**Cause.** The ranking preferred c, but the inviter took the first candidate that had answered its probe, and it probed three from all regions.

**Fix.** The inviter waits for the best region. It turns to the next only when every candidate there has declined or left a probe unanswered for 0.8 s, or after four invitations have failed (`TestStandInsComeFromTheMembersRegion`).

## One late increment locked a hot counter

**Found** from outside. After one `INCR` had been held up for four seconds, nobody's add succeeded for more than half of every minute.

**Cause.** The sequencer told the late update to take a date one window after the latest outcome that it had forgotten. A busy object forgets young outcomes, so that date was in the future. When that outcome was forgotten in its turn, every id was too old.

**Fix.** The date is the sequencer's own time (`TestALateUpdateIsNotDatedInTheFuture`).

## A burst of adds ended as unknown, with no fault

**Found** from outside. Of 6,000 adds at once, 216 to 587 ended as unknown.

**Cause.** While a page of outcomes was being written, the sequencer went on proposing, and forgot the outcomes that didn't fit in a proposal. A hedged copy of such an update could then be neither answered nor applied.

**Fix.** The updates wait for the page (`TestABurstOfUpdatesForgetsNoOutcome`).

## A damaged proposal ended an object's updates for good

**Found** from outside, with one copy of the proposal damaged, one lost, and one never made. Even a delete and a put didn't help.

**Cause.** An acceptor that couldn't read its proposal gave no promise, and nothing else ever replaces a proposal.

**Fix.** A proposal's number is now also a time, later than its version and than every id in it. The number is in the tag, which survives damage. The acceptor promises with the tag alone. A sequencer counts that promise once it has read a plain write
after that time, and treats the proposal's outcomes as forgotten (`TestALostProposalBlocksUpdatesOnlyUntilAPlainWrite`). Until such a write, updates still fail, because the lost version may have been chosen.
A damaged page of outcomes is skipped once it is a window old. One record for the promise and the proposal would not have helped: it can be damaged too.

## Tombstones piled up until the server stalled

**What.** At 250 expiring puts a second in one place, collection stopped for good at about 80,000 names, and then puts failed and the watch ended. A round
dropped 2,048 tombstones but compared the whole shard, which in the end took longer than its timeout. Each page of an index walked the whole place.
**Found** by a review from outside. **Fix.** One round takes every old tombstone, and an index walks only its page ([tombstones.md](../tombstones.md#a-flood-of-deletes)).

## One client's calls on an object overtook each other

**What.** A put with a time to live and then a delete, not awaited, left 193 objects of 200. Across a stall an avatar went back 30 frames. No promise forbade it.
**Found** by trying the clients as a game would. **Fix.** Each client keeps a queue for each name ([order-of-calls.md](../order-of-calls.md)).
## A tombstone GC in a large shard was given up at its last step

**Found** by the simulator's scene with tiny pages, after the first fix for tombstones that pile up. A round allowed for the time that it takes to compare
the whole shard, but the handover that follows compares it again, and had only 10 s. The round's work was then thrown away, each time.

**Fix.** That step has the same allowance (`TestTombstonesDoNotPileUpInABusyShardOfManyPages`). **What is left:** a round still compares a busy shard three times, since a digest has only 16 buckets.
With 8 entries to a page and 100 deletes a second, the scene's rounds fall ever further behind. With real pages that would be about 25,000 deletes a second in one shard.

## A backlog of updates kept itself up

**Found** with tiny limits, in 2 seeds of 150,000: long after the storm, an add failed for 30 s. Each resend of an update joined the sequencer's queue, and stayed there after its caller had given up.
Updates then waited longer than the window, and were resent in their turn.

**Fix.** The sequencer drops what is past its deadline (`TestAnUpdateThatNobodyWaitsForIsNotProposed`).

## Gossip lost a server's news, and its stand-ins went to another region

**Found** by `TestAStandInRemembersThatItsCopyIsIncomplete`, which failed about one run in twenty. In each failure the others did not know for over a second that the server which had run `init` was live, so they didn't invite it.
A slow restart and a stalled disk were our first guesses, and both were wrong.

**Cause.** A bug in memberlist 0.7.0. When an item replaces the only one in its queue, the queue's counter of ids starts again from zero. A later item of the same length then gets the same id, and silently takes its place.
Queueing `a1`, `a2`, `b1` and `c1` sends only the last two. The server that runs `init` announces twice in a row, just before all the others do. The exchange of digests repaired the loss after 750 ms.

**Fix.** A server sends its own urgent news at once, where it used to wait up to 200 ms for the next round. A shortened form of the test then saw no stand-in abroad in 200 runs, against 7 in 125 before.

## A client's late clock shortened a time to live

**What.** When a put with a time to live became a plain write, its expiry followed from its tag, and the tag was capped by the client's range. A client whose estimate of the cluster clock was 2 s
late had its object expire 1.5 s early. **Found** by the outside check, twenty minutes after the change. **Fix.** Such a write takes no new tag from before its arrival at the coordinator.

## A starting server told clients that the time was 1

**What.** To keep an unchecked clock from clients, a server that no peer had admitted yet gave the time as 1. A client with a write in doubt then waited 57 years for its next range, and
the write ended as unknown. **Found** by the outside check, an hour after the change. **Fix.** The server gives its own clock. If that is wrong, the refusal of the client's next attempt corrects it.

## A client could give two values one id

**Found** by reading, soon after a put with a time to live had become a plain write. The id's hash covered the time to live only if there was one, as text just before the value. So a put without one, whose value began with that text, had the same id.
As a retry it could have stored its value under the other's tag.

**Fix.** The time to live has a fixed place in the hash (`TestWritesThatDifferHaveDifferentIDs`).

## A round of tombstone GC outlived its copy

**Found** by the simulator, in one seed of 250,000, as a panic. A member was removed in the middle of its round, and jumped to a later joint view, so nothing ended the round. Its timer then looked at the copy that had been dropped.

**Fix.** Dropping a copy ends its round (`TestATombstoneGCEndsWithItsCopy`).

## Sequencers with no room kept replacing each other

**Found** with tiny limits and slow timers (seed 6070 at `a8ac78b`). A new sequencer whose outcomes were at their limit waited for a timer before it wrote a page, and sent nothing meanwhile.
The other members took it for silent, and the next sequencer began in the same state.

**Fix.** It writes the page as soon as its first proposal is chosen (`TestASequencerWithNoRoomWritesAPageAsSoonAsItHasWon`). A page that takes longer to sync than a member waits could still start such a duel; we have not seen one.

Seed 70470116 at `6df3b67` had the same duel one step later: the page was stored, but the next proposal waited for a late timer. A sequencer with no room now sets none (`TestASequencerProposesAsSoonAsItHasRoom`).

## An old orphan brought deleted objects back in a recovery

**What.** A salvage left out an old source's values if the target knew that their tombstones had been collected. It did nothing when the old copy was the *target*.
So if an old set-aside disk or a long-removed member was handed on first, and the survivor's copy then went to the same orphan, the orphan kept the deleted values and took the survivor's age.
After `recover`, clients read objects that the survivor knew to be deleted. It needed a lost majority, and `417efe0` has the same code.

**Found** by tracing seed 68510170 at `d4f4a39`, one of 400,000. That seed itself was a false alarm: an empty orphan took in an old copy, on a server whose earlier copy had dropped the tombstone.

**Fix.** The rule now holds in both directions, and a copy takes in one source at a time (`TestAnOrphanBringsNoDeletedObjectBack`). It now spares whatever is above `Horizon.Collected`, which is all that a GC vouches for.
A case with a partial copy [was fixed later](#a-recovery-brought-back-what-a-survivor-knew-to-be-deleted).

## Each start left a file behind

**Found** when `TestEveryFileOperationOfAStartCanBeRefused -full` never ended. It refuses each file operation of a start in turn, and each start had two more operations than the last.
A start begins a new segment, and only the cleaner removed the empty ones, a second later. So a server in a crash loop gained an open file with each start. **Fix:** a start frees the empty segments itself.

## A state was retired while a page of its outcomes was being written

**Found** by the simulator, in one seed of a million (70968784 at `6df3b67`), as a panic. A retirement emptied the outcomes, and the page was then stored and took its outcomes off the front of the empty list.
Had newer outcomes arrived first, the page would have dropped those from the next proposal, and a retry under a later sequencer could have been applied twice. We did not see that. `417efe0` retires in the same way.

**Fix.** No state is retired while a page is under way. A later sweep asks again (`TestAStateIsNotRetiredWhileAPageIsUnderWay`).

## A server that was forgotten while its link was open

**What.** A server forgets a peer that has no shard and has long been missing from gossip, and takes it out of its ledger. It did so even if the peer had a link open, which happens when the peer
returns and gossip has not listed it yet. The ledger then took each message on that link for one from an earlier start, and dropped it. By reading, a real server goes on dropping them until the link is reopened. `417efe0` has the same code.

**Found** by seed 70583598 at `1f7efb8`. The dropped message was a write's first attempt. Its relay's clock was 28 minutes slow, so no retry could trace the write, and it ended as unknown.

**Fix.** A peer is not forgotten while it has a link, or soon after it was admitted to open one (`TestAServerWithAnOpenLinkIsNotForgotten`). The ledger only remembers more, so it lets no old disk through that it refused before.

## A lone damaged write outlasted a handover's wait

**What.** In seed 70979879 at `1f7efb8`, a read fails with a majority healthy. One of five members alone had an unfinished write, and could not read it. A second member was wiped, and a third was waiting for its disk check, so too few could vouch for a retraction.
A fourth member's clock ran eight times too fast, so its 30 s of waiting for the value took 3.8 s, and it kept the tag alone. The object is then unreadable until it is written, and its older version is in `lost+found/`.
No answer was wrong. But the third member was running, and 3.5 s later would have vouched for the retraction. A disk check may take as long as the whole wait, so right clocks could do the same.

**Fix** (`3be813d`). The wait starts again after a member's disk check, and lasts 90 s at most (`TestATagTravelsAloneOnlyAfterAStartingMemberHasHadItsSay`). The seed then took the same course up to that moment, and passed.
With a member that stays down, [the known price](../damage.md#the-write-may-have-finished-the-tag-travels-alone) remains.

## The last server that knew a sleeper did not pass its address on

**Found** when `TestSleeperIsFoundByServersItNeverMet` failed once under the race detector. A server's only peer fell silent. Memberlist usually declares that death after 3.2 s, but this time the list went stale first, at 4 s.
The server then took itself for the one that had been away, and kept the address to itself. Its successor never looked for the sleeper. `417efe0` has the same race.

**Fix.** The loss of an only peer is always passed on (`TestTheLossOfTheOnlyPeerIsPassedOn`). If *all* of a server's several peers sleep until it has been replaced, its successors still need `--join` to find them.

## Merged writes were sent under the last call's deadline

**Found** when `TestUpgrade` failed: a put with a 2 s deadline ended as unknown after 130 ms, because it was merged into one with 58 ms.

**Fix.** Go sends a group under the latest of its deadlines, whichever callers give up (`TestAMergedWriteOutlastsALaterCallThatGivesUp`). TypeScript doesn't merge a write into one with an earlier deadline.
C# has one timeout for all of a client's calls, so its last write already has the latest deadline.

TypeScript and C# were [fixed later](known-cancel-merged-write.md).

## Servers resumed from different times after a power cut

**Found** when `TestExpiryWorksAfterEveryClockWasWrong` failed, as it then did in a third of its runs: an object with 2 s to live was gone at once. The wall clocks were far behind the cluster clock, so each server resumed from the time that it had saved.
It saved that only with its time bound, so the saved times were seconds apart, and the cluster clock jumped as the links opened.

**Fix.** Every server saves each whole second as it begins, so all resume from the same time. That costs an idle server one sync a second. A first try saved once a second at any phase, and only while the wall clock was behind. It still failed in some runs. With the fix, 104 runs of 104 passed.

## Watches on large values kept the loop from its sockets

**Found** when `TestAttacks -full` failed: a bystander's client took its server for silent. One token watched 260 values of 1 MiB. One turn of the loop read them all, and a later one copied them all for the watches, which took up to 400 ms on a slow machine.
`417efe0` shared cached values instead of copying them.

**Fix.** A turn reads at most 4 MiB of values, and the rest wait for the next. On the slow machines most runs had failed, and 24 of 24 now passed.
**The loop can still be held up.** In three runs of that attack on a fast machine, the longest turns took 109 to 132 ms. We have not traced them.

## A server that stood in for itself was not marked

**Found** by `TestAmnesia`, seed 76, after a change of timing. A server was replaced by a stand-in and lost its copy. That stand-in died, and the server stood in for it, so the mark named it as the owner of its own seat.
`Config.IsStandIn` took that for no mark, so `status` and a restart counted an empty copy as complete. The server's own disk still kept it from being a source. **Fix.** `IsStandIn` looks for the mark itself (`f13d025`).
## A recovery brought back what a survivor knew to be deleted

**What.** An old disk has a value whose tombstone has been collected, and only a whole copy can tell. That knowledge was lost in two ways. An orphan that held an old and a newer partial copy counted as new.
And a stand-in that was the heir took in the whole copy of the server that it had replaced, but still counted as partial when the old disk came. Both needed a lost majority.

**Found** by reading. So were two more, which have no test of their own. An orphan took the age of an earlier copy on the same server. And it counted as whole although an early page of its source had lacked a damaged value,
so it would have dropped an old disk's good copy of that value.

**Fix** (`c25c806`). [An orphan is as old as its oldest source](../recovery.md#an-orphan-is-as-old-as-its-oldest-source), and an heir remembers the whole copies that it has taken in
(`TestAMixedOrphanBringsNoDeletedObjectBack` and `TestAStandInTakesNoDeletedObjectFromAnOldDisk`, which both failed before).

## A slice of background work was paid for at a rate that had passed

**Found** in seed 73081652, where an idle server still had work queued after three minutes. We had guessed that comparisons came faster than 200 bytes a second could serve them.
In fact one slice of 20 KB had run while urgent work was waiting, when routine work gets its lowest rate. Its whole wait was worked out at that rate: 270 s, where 100 s would have paid for it.
Behind it, the same shard's comparison was queued again and again. At real rates the error is a tenth of a second.

**Fix** (`b55e576`). What is still owed is paid at the present rate (`TestASliceIsPaidForAtTheRateOfTheMoment`). With that alone the seed took the same course until 29 s, and passed. A shard's comparison is now also queued only once.
