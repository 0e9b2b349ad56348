# Old disks: proven, or caught up from everyone

**The problem.** A disk that has gone back in time has forgotten votes. Peers' ledgers caught it only if one that knew better could be asked within seconds, and it caught up only after it had begun to vote.
[That lost an acknowledged write](bugs/known-old-disk-paused-peer.md). An old disk beside a paused member looks just like an honest one beside a dead member, so no rule is both safe and live there.
We chose safety, and made the case rare: a restart of the process can prove itself.

## The rule

1. **A witness** in a tmpfs notes each synced commit before it is acknowledged (`store/votefile/witness.go`). A disk is *proven* if it matches, and has caught up since it last didn't. It votes as before.
2. **Otherwise each copy stays muted** until every other member of one view, muted or not, has taken part in three steps (`reconfig/catchup.go`).
   Each shows its promise and its horizon; each promises a far higher ballot and shows its acceptance, which the copy adopts; and the copy pulls from each.
3. A copy whose floor is under a member's collected tombstones, or [that was no member when they went](bugs/old-disk-has-floor-of-failed-round.md), can't catch up. Its disk is set aside, and nobody pulls from it. The ledger is also saved before any tombstone goes.
4. An unproven disk takes no new seat before a quorum has told it the view. If it has a copy without a seat, it needs that word from all members but one.
5. Only [`forget`](forget.md) and `recover --accept-data-loss` excuse a member. The latter first merges set-aside disks and orphans into the waiting shards, and forces a view only on [those with no quorum of proven disks](bugs/ended-wait-drops-named-servers-write.md).

A waiting server tells the others each second (`node/waits.go`), so that `status`, restarts and drains don't count its copies. It calls itself ready only when it has caught up, or after 5 s.
Listings are asked for 64 to 256 shards at a time, and values go through the background scheduler as urgent work.

**Wrong guesses.**

- "Three others of five" read a stale value: two old disks vouched for each other.
- So did trusting a matching count: an old disk matches its witness from its second start.
- Copying promises isn't enough. A newcomer may hold one that no disk remembers (`spec/recall.pml`).
- One pull from each member isn't enough with five copies. Spin found a coordinator that counts a forgotten acknowledgement, finishes the write at a member that has been pulled from, and then goes back itself. A catch-up now begins again when a member restarts.
- The witness was first part of the vote file, which any server removes after 30 s and none makes in a small tmpfs. It now has a page of its own, named after the data folder, so that a twin can't take it.
- A copy without a seat first waited for every member too, and so could not replace a dead one. The simulator found that once its operator stopped helping shards that have a majority and a spare.
- Skipping a version that no member can read [gave a stale read](bugs/catch-up-ignores-unreadable-tag.md).

## What it costs

| a reboot of | until every copy votes | |
| --- | --- | --- |
| a server with 1.5 GB that has missed little | 1.7 s after its start, three times of three | |
| a server that lacks all of that 1.5 GB | 15 s | of 341 puts meanwhile none failed, and the slowest took 157 ms |
| three servers at once, with 2,048 nearly empty shards | 2.1 s | |

The first two had 187,500 objects in 128 shards, on three servers with emulated regions and their disks in memory. All shared six busy cores.

- With three copies, a reboot beside a member that is down and not yet replaced stops their shards until it returns or an operator names it. With five, the other three serve, and replace it if there is a spare server.
- A power cut that costs a disk needs an operator, even with five copies. So does a reboot while a region is dark.
- A reboot beside a write that never finished, and whose only copy is damaged, keeps that write from being retracted.
- While any shard of the cluster has no majority, a rebooted server can't learn that shard's view. Its copies vote, but its disk stays unproven, so its next restart catches up again.
- If two of five members are dead, and the server that the plan picks to replace one has rebooted with a leftover copy, the shard serves but is not repaired until an operator names them. Three simulated seeds in 18,500 came to that.
- Losing the witness counts as a reboot: a new container or pod, or a moved folder. The chart's `nodeMemory` keeps it on the node, and is off because it is a hostPath.
- A server that is killed and never returns leaves one page in the tmpfs until the machine reboots.

**Upgrades.** The formats only gain fields. A greeting says whether its build knows steps 1 and 2. An older member is only pulled from, so until the upgrade ends a forgotten Paxos vote has only the ledgers' protection.
The first start of this build [catches up](bugs/upgrade-trusts-slightly-old-disk.md), unless the operator vouches for the disk. Even then the older build's vote file must name the disk's last start, and have [no write that is too late for the disk](bugs/upgrade-proves-old-disk.md).

**What is left.** A copy that is no longer a member pulls nothing, so it [bears no witness](bugs/former-copy-bears-false-witness.md) that a damaged write never finished.
A machine that is [resumed with its memory](bugs/resumed-snapshot.md) has its witness too. By reasoning, a member that has just been removed could count a forgotten acknowledgement, if the disk went back, restarted and caught up within the 2 s in which that member finishes its last writes.

## The simulator

In the storms of five seeds in eight, a third of all starts are reboots. In one seed in six, disks also go back, mostly in a power cut and wiped from every ledger, and then vote (`sim/olddisks.go`). Seven bugs are planted (`planted/olddisks_test.go`).
These are all the exemptions that it needed:

| where | what | why it hides nothing |
| --- | --- | --- |
| `oracle.go`, `backedBy` | a catch-up's listing is not taken for a vote | muted copies must answer it. It has the id of a pull that counts towards no quorum |
| `tombstones.go`, `tagOn` | a disk that has gone back counts as having what it had before, until its server says that it has caught up | the check that a majority has each write would fail at the fault itself. A copy that votes must have those versions on its real disk (`checkCaughtUp`), and the clients' history is checked throughout |
| `oracle.go`, `knows` | likewise for the view that it had synced | a leaver may drop its copy on the word of a disk that then goes back, as of one that is then lost. That disk must know that configuration again before it votes (`checkCaughtUp`), unless [no other member had known it](bugs/old-disk-forgets-promise-after-install.md) |
| `stale.go`, `admit`; `process.go`, `Reached` | a disk that has gone back may be refused, or find that it has missed deletes, and is then replaced | both are right for it. For any other disk they still fail the seed |
| `standins.go`, `checkStandInRecord` | such a disk's mark as a stand-in is not compared with the view, until it has caught up | the mark may be from its past |
| `faults.go`, `canLose` | such a disk counts as lost for the rest of the seed, when further losses are chosen | it may yet be refused |
| `olddisks.go`, `witnessed` | three in four of the seeds that damage lone writes have no reboots | those seeds still require every such write to be retracted, which beside a reboot nobody can |
| `disk.go`, `Put`; `awaitCatchUps` | a record of an update, or a lone damaged write, whose tag a catch-up took alone may count as lost, so its object is written before calls must succeed. A record does only if no running member can read it, and its ballot is open. The checks of progress first wait for catch-ups | no member could read it, which is the promised exception. A catch-up that takes over a minute fails the seed. That minute begins again while it itself waits for a member that is down, up to the limit for settling |
| `olddisks.go`, `actAsOperator` | after the storm, a server that is lost, kept down or has amnesia is excused | only if an unproven server reports that it waits for that very server, and the shard has no other majority or no spare, or the plan has picked that server in the case of two dead members above. Proven disks get no help |

A stale server is as before in fifteen cases of sixteen, with a witness that was copied along with it. Otherwise it must wait for every member, which is stricter.
