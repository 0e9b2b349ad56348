# Only time that the cluster has confirmed deletes anything

**The problem.** At first the cluster clock followed whichever server was furthest ahead, and one fast newcomer deleted everything that had a time to live.
Then it was the later of two medians: of the cluster clocks, and of the wall clocks. But those covered only the peers that had a link. After a cut,
a restart or a death, a wrong minority was most of what some server heard. That server then swept, and left its time in horizons, ballots and floors.

| option | why not |
| --- | --- |
| follow a peer only by a few seconds | The fast server still sweeps by its own clock. A slow newcomer never catches up, and dates expiries too early |
| refuse a server whose clock is far off | In a cluster of three that costs a vote, and the two ends of a link can't tell which of them is wrong |
| the median of the wall clocks, and nothing else | It goes far back when wrong clocks are set right, and objects then refuse updates that are dated before their records |
| of two that disagree, the earlier | Safe for judging an expiry, but the same clock dates new ones, which then go early |
| a majority of all servers | There is none when two of four share the region that is dark |
| step whenever a quorum of wall clocks is ahead | Retiring a server can give one region two seats |
| never step | After every machine was suspended, the clock stays behind until a restart, and what was dated meanwhile then goes early |

## The rule

A *quorum* is a majority of the members of most shards. The code is `internal/core/clock`, and `internal/core/node/unconfirmed.go` says what a server does without the time.
[Claims](clock-claims.md) have since replaced the wall clocks' vote in rules 2 and 5, and all of rule 8. [Timers carry the time](timers-carry-the-time.md) has ended the step in rule 3, and added to rule 2.

1. An unset clock shows the latest saved time that it has heard of. Its wall clock would date plain writes ahead.
2. A peer whose clock is set sets it, if the reading is good to a second. Failing that, a quorum of wall clocks that agree within a second does. If that means a step, a new process first looks for the other members for 2 s.
   A cluster that has never had the time has nothing to lose, and takes the middle of all its members' clocks.
3. A set clock follows the median of the set clocks, and takes a large step only with a majority of some shard. Of two, neither takes the other far, unless a quorum of wall clocks is on its side. Wall clocks move it only forward: a quorum by under a second, at a millisecond a second, and further only all members together.
4. It is confirmed while no set clock disputes it, or more agree with it and are a majority of some shard. Otherwise it opens more links, saves no time, and dates and deletes nothing.
5. A gap of 3 s in the timer unsets it, and so does a wall clock that leaps forward past the timer. A freeze looks just like a leap, so the clock resumes from before the gap, and the timer's time becomes its vote.
   Servers that were frozen together thus resume their own time, whatever their wall clocks say.
6. A member objects to a sweep that is 5 s ahead of its clock. A timer can drift behind a cut with no gap, and the sweep may wait there for the link.
7. A server saves the time, [even in a long doubt](bugs/restart-in-doubt-blocks-updates.md), but only while it hears [a majority of some shard](bugs/lead-cold-start-takes-latest-floor.md), and saves [a lag of under a second](bugs/slow-lag-jumps-at-restart.md) with it.
8. Each time that wall clocks set the time, [a new line of time](#lines-of-time) begins. No time on an older line takes a clock forward.

A reading is an interval, as in NTP, and a clock moves only when it is outside the median's. So clocks that are right never move.

Members first *ignored* such a sweep. It was then repeated for ever in the simulator, where clocks stay apart, and 27 seeds of 30,000 never went idle. An objection leaves the objects to updates.
The sweeper starts those only if its time is still confirmed, and the handshake has told it the member's time by then. So no check of the simulator had to change.

## Lines of time

These are gone, and [claims](clock-claims.md) say why. The section stays for the bugs that refer to it.

With a lead, the wall clocks don't say how long an outage was. So a cold start resumes from the saved time, and the lead shrinks. A server that ran on keeps the old lead, in its memory and perhaps on its disk.
Four bugs were ways for that later time to come back. What they all broke is one invariant: *the lead by which objects are dated never grows.*

So the lines are numbered (`internal/mesh/clockline.go`). An unset clock takes a time or a floor only from the newest line that it has heard of, and a set clock that is ahead of a newer line gives way to it.
A newer line that is far *ahead* gets no such right, and is judged by rules 3 and 4 as before. So a number never takes a running clock forward, unless [a recovery has given that clock up](bugs/lone-survivor-follows-lost-clock.md).

The number must reach every later start, which is Paxos's problem. A new line is odd, and confirms nothing until a quorum has saved it and shows its time. It then becomes even.
Spin found that each of these is needed: that wait; a server vouching for only one time under an odd number; and the earliest of rival times winning.

That costs a sync and two pongs. At first a start waited only if it had a *sign of a lead*: its saved time is ahead of the wall clocks, or was ahead of its own when it was saved.
But [a lead can leave no sign](bugs/old-time-returns.md). So a new line is now even at once only if it continues the time from before a freeze, with no lead.

Only a quorum of the [newest views](bugs/replaced-servers-begin-line.md) may begin a line. With a sign of a lead, it takes [a majority of every shard](bugs/lead-clock-goes-back.md).

A recovery that restarts half of the shards or more begins [an era](bugs/earlier-recovery-takes-clock-forward.md), whose lines are beyond those of the servers that it gave up.
On every link, news of an era [goes ahead of the views](bugs/recovery-era-dies-with-its-server.md).

The number travels in a longer pong, which is sent only to a peer whose handshake had a number. On disk it is a new field of the ledger, which an older release ignores.

## What it costs

With every clock right, a restart, a freeze, a drain and a death fail no call. A write that arrives just after a start or a freeze waits a round trip.
After every server has stopped, objects with a time to live are unavailable until most shards have a majority whose clocks agree, or an operator confirms the time.
With one of three servers down, one wrong clock then stops those calls until it is set right or the third returns. Shards that have their majority wait too, while most shards don't, and so does a cluster whose clocks are all over a second from each other.
Updates that meet no expiry [wait for only 4 s](bugs/clock-doubt-stops-healthy-shards.md).
With the third, the doubt ended 0.3 s from the third's start.

These are the seconds from a cold start of all processes until the last server took a put, without and with a time to live. There were 512 shards, the regions were 40 to 120 ms apart, and
all shared four cores of a busy machine. Each is one run. Plain puts wait for the time too, for 2 s at most.

| servers | all clocks right | one region 2 h fast | one region dark |
| --- | --- | --- | --- |
| 3 | 1.0, 1.0 | 1.0, 1.0 | 2.5, 2.5 |
| 9 | 1.2, 1.2 | 1.3, 1.4 | 2.6, 2.6 |
| 60 | 10.4, 11.1 | 11.5, 12.8 | 5.2, 5.2 |

A call that had waited in a server's socket through a freeze of 4 s was answered within 50 ms of its waking.

At first every server in doubt linked to every member. With sixty on four cores and one region fast, no put then succeeded at most of them for a minute, probably because of the pings.
Now three servers gather the clocks and pass the time on (`internal/core/clock/links.go`).

## What no rule can do

- **Wrong clocks that agree, and are a quorum at a cold start.** That state is the same as a long outage with right clocks. Refusing it would refuse every long outage.
- **Every member's clock ahead.** That is the same as a suspension of all the machines, or the repair of clocks that were all slow. So in a running cluster [such a step waits for an operator](timers-carry-the-time.md).
- **Two clocks that disagree at a cold start** could be a long outage with a slow clock, or a short one with a fast clock. Any date risks being early or days late, so none is given.
- **A timer that is a little wrong.** A leap of [under a second](bugs/wrong-timer-moves-expiry.md) is believed until the next pong, as it can't be told from scheduling. A stop of both clocks shows only in a peer's stamp. Links that are much slower one way put half the difference into a reading.

## Suspicions that were dismissed

*An operator can't get rid of expired objects that the servers still count.* A shard is swept as urgent once it is ten seconds behind, or short of room (`core/node/expirer.go`), so the lag ends by itself.
It lasts longer only in doubt, and [every doubt has a way out](bugs/confirm-time-refuses-quorum.md).

*One id that is dated ahead stops an object's pages of outcomes from being forgotten, and then `forgotten` leaps* (`core/update/outcomes.go`). That is what [the fast pair](bugs/clock-fast-pair-blocks-updates.md) did, and it
refuses updates but never repeats one. It needs such an id. An id is now dated by a confirmed clock, or by a client whose attempt waits until a confirmed clock has reached it. In a long doubt the saved time takes that clock's place. So it is a second ahead at most,
and its page is dropped early only if 256 more fill within that second. The refusal then ends with that second.

## The tests

| what | where |
| --- | --- |
| who may set a clock, on every schedule | `spec/clock.pml` |
| that a lead never grows | `spec/claims.pml`, and `internal/core/clock/lead_test.go` |
| the production clock on 3 to 60 simulated servers with few links each: wrong regions, cuts, restarts, freezes, leaps and drift | `internal/core/clock/world_test.go` |
| the core beside clocks in doubt, with expiry checked by the true time | `internal/lab/sim/unconfirmed.go` |
| the core on the production clock, likewise | `internal/lab/sim/clusterclock.go`, `wallclocks.go` and `expiry_oracle.go` |
| the old bugs and others, planted in both | `internal/lab/sim/planted/bugs/clocks.txt` |
| real processes | `test/faults/confirmedtime_test.go`, and the tests of clocks in `test/outside` |
