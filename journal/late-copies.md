# Copies that are late

Two backlogs grew without slowing their source or showing anywhere: [a drain in an overload](bugs/overload-starves-drain.md), and [a copy behind a thin link](bugs/lagging-copy-passes-for-safe.md).

## A late drain

**The problem.** [Short turns](surge.md) made a late newcomer start fewer of its own calls. But much of its work, and nearly all of a leaver's, comes from the other members of its shards.

**The rule** is in `node/arrears.go`. It has two steps, since refusing calls is right when data is at stake, and seldom otherwise: a lone leaver that misses its notice is just a death.

| option | why not |
| --- | --- |
| Refuse calls whenever a drain is behind | A drain with nowhere to go would stop clients. So would any repair that is too large for its deadline, for minutes |
| Let the newcomer judge | It doesn't know whether a kill is coming, or when. And the plan has one move at a time for a shard, so it doesn't see the second move that a shard with three leavers needs |
| Refuse a share of the calls | At three times capacity, refusing half changes nothing, and a light load would lose calls for no gain |
| A controller that finds the highest rate that keeps the deadline | The pace shows only over seconds, and the notice has about twenty |
| **The leaver judges, and saturated ends throttle to a fixed rate** | Chosen. The throttle ends a second after the leaver is on time again, or the ends have CPU to spare |

Only the last was built. The others were rejected on paper.

**The runs.** Six servers have 0.22 cores and 400 MB each. One in each region gets 30 s and a replacement, while clients send 10,000 adds a second. The machine was shared, with a load average over 100 on 32 cores, and each row is one run.

| build | the leavers sent, MB/s | result |
| --- | --- | --- |
| before | not traced | 56 of 256 shards lost their majority |
| the throttle, at 64 calls a second for each server | 5 to 15 | all three leavers still had most of their seats at the kill |
| at 16 calls a second | 10 to 20 | no shard lost its majority, though all three leavers were killed |
| and with no grace for a leaver that is refusing calls already | not traced | the same, but one leaver drained in 29 s |

A second run of the last kind also lost nothing, with all three leavers killed.

**It takes no overload.** At 500 adds a second, those servers were busy but refused nothing. The build before served 13,258 adds during the notice, and then lost 558 objects, in one run.
With the throttle they served about 8,500 and refused most of the rest, and lost nothing in two runs. Four of those six drains kept their notice.

**A wrong guess:** that 64 calls a second were nothing. On that machine the whole cluster served only 100 to 250 adds a second in the overload, and servers that copied nothing stayed saturated.
A profile of one showed no hot spot: peers' messages about updates, and timers.

**Left.** Only a shortage of CPU starts the throttle, and not clients' writes that fill a disk or a link. Calls that were admitted before it began still take their time. A drain that needs longer than its notice with no clients at all can still lose a shard whose members all leave.

## A lagging copy

**The problem.** Nothing waits for the last copy. Its values can be dropped at a full link, lost with a broken one, refused for want of room, or wait in a queue of up to 32 MB.

| option | why not |
| --- | --- |
| Slow the writers | One slow region would slow every region's clients, which is what majorities are there to avoid |
| The sender notes each send that fails | It misses the queue and the broken link, and the note dies or leaves with the sender |
| Follow each write until every member has it, as for [a far copy](far-copy.md) | A message and an object in memory for each plain write |
| Report what comparisons find | They come once a minute, and wait behind the same link |
| **Heartbeats count what was sent, and the receiver compares** | Chosen. One number covers every cause, and the copy that lags is the one that knows |

Only the last was built. The count is for a pair of servers, so a loss makes the receiver compare every shard that the two share. A copy gets a second before it is reported. We guessed that those that lack nothing would be done by then, but [thousands took 16 s or more](bugs/bursts-keep-all-shards-unsafe.md).

The bound is on bytes, and not on age: what matters is how long a fill would take. Values that have come since offset those that are late, so under load a copy may also lack a second's traffic unnoticed.

**A wrong turn.** At first the heartbeat's handler marked the shards. The simulator's rule that [no heartbeat visits a shard](spells-without-cpu.md) caught that, and the tick now does it.
