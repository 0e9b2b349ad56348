# Proving a recovered place whole

**The problem.** Copies are pulled and merged object by object, and a commit leaves its proposal once a quorum holds it. So a survivor that was catching up had
[parts of transactions](bugs/recovery-tears-transactions.md), and `recover` served them. No copy recorded whether it had missed a commit.

| option | verdict |
| --- | --- |
| Warn, as before | The place is served all the same |
| Hold back every shard with transactions | Safe, and built first. But it also stops what `--survive region` promises |
| A copy takes a place only as a whole | A stand-in would fetch a whole log before it could vote. Not built |
| The proposal has a digest of the place | It would need no mark, and would cover set-aside disks. But a blind put or an append would need a read. Not built |
| A replicated object that says how far a place is stored | A pull would copy it before the objects that it vouches for. Not built |
| A durable mark that any single copied version takes off | Reads write versions back all the time, so a busy copy would seldom have it. Not built |
| **A durable mark for gaps alone, and a look at the versions during the recovery** | Chosen |

The mark says that a copy holds every commit that has left *its own* proposals. A copy that is down keeps it, since its proposals stand still too. It changes
only when a copy falls behind or catches up, so a calm commit writes and sends nothing more. Which places have gaps, and between which revisions, is kept in memory.
A recovery reads each copy's tags and those extents, and [chains them](../internal/core/rescue/proof.go).

## What is held back

| option | verdict |
| --- | --- |
| **The shard is not restarted** | Chosen. A shard without a quorum already refuses, keeps its copies, and hands them on in a drain |
| The shard is restarted, and each doubtful place has a flag in its proposal | Its other places would serve. But listings, backups, expiry and watches would each need a rule for a stopped place. Not built |

So one doubtful place holds up its shard. And no server remembers the verdict: `status` names each refusing shard that has transactions, and `recover` names the places again whenever it is run.

## What the simulator found

Each seed destroys a majority, or a home, at the height of a storm. The oracle knows every state that the place has had, and checks the mark after each change to a disk.

**A wrong guess.** The bug's entry said that the loss of a home can't tear a space with `--survive region`. With the mark alone, 8 of 400 such seeds were held back.

| seeds | cause | cure |
| --- | --- | --- |
| 4 | The far copy had missed a proposal, and had a version of a later commit. In the three that were traced, a read had brought it. With two names in that commit, it is a real tear | Such a member [first reads a quorum's proposal](../internal/core/reconfig/ahead.go) |
| 3 | An earlier far copy had been destroyed too | None: that is a second loss |
| 1 | A witness had stored a commit, but its extent didn't show that | Within one ballot, its proposal and its tags show it |

In 1,500 more seeds, three were held back with no second loss. In one, the far copy could not tell that a new ballot followed on from its own proposal. Its tags can't show that, since two ballots may give out one revision.
But no commit leaves a proposal without the far copy, so its record now says that it is *awaited*, and it suspects no gap. In the other two, the far copy was being replaced. That case remains: the place may be whole, and the operator must release it.

One recovery never ended. An outline began again whenever its copy changed, and a sequencer without a quorum makes a new proposal every 30 ms.

With a random majority destroyed, and a torn member spared if there is one, 1,000 seeds served 1,196 places, all whole. They held back 31 that were torn, and 80 that were whole and could not be proved so.

## On real processes

Sixty-four places in 16 shards traded at uneven rates, over three emulated regions, until servers were killed. Each scene ran four times, with some 1,600 to 2,200 commits.
The scenes were a lone survivor in step, the same on disks of `a7246072` just after an upgrade, a lost home, one lost within 1.2 s of the far copies' restart, and one lost during a far server's drain.
All 20 plain recoveries served every place, whole, and took about a second at most. [A tester](runs/testers.md#whole-places-and-forget) has more scenes, and a large shard.

## Other ways to mix copies

| way | rule |
| --- | --- |
| A server that was given up resumes, with a `Store` on its way | A shard with transactions ignores every message from before its recovery |
| Lost servers make up the numbers, with over two survivors | Such a shard gets two heirs, and the others are merged. So it does [beside a disk that may be old](bugs/given-up-server-keeps-seat.md) |
| A server that was given up is back during a later `forget` or `recover` | Its copy [stays out](bugs/forget-merges-given-up-copy.md) |
| An orphan | It gets the mark if it ends up the same as a marked source |
| A set-aside disk | It is merged, and is never a witness. The heir leaves out what its own extent shows to be deleted |
| `recover` beside disks that may be old | It needs the same proof, and excuses no wait in a shard that it holds back |
| `forget`, or a catch-up | They keep a quorum of every commit, unless a majority of the disks are lost or have gone back. That [can't be detected](../docs/conditions.md#a-disk-that-has-gone-back-in-time), and can tear a place as it can lose a write. To demand a proof would stop healthy shards after a reboot |
| `put-back` | It may leave a part, and `status` says so beside the command |

An older release ignores the mark, and would leave a stale one. So a disk gets a record that those refuse, before its first mark, proposal or log.
