# An outage counts, and where that is unsure every member is heard

**The problem.** When the cluster clock led the wall clocks, a cold start resumed from the saved time and left the outage out. A server that had run on then had a later time, which must never return.
[Lines and eras](clocks.md#lines-of-time) ordered those times, and each patch left a smaller hole. Four bugs were open at `c008a149`: [one](bugs/recovery-by-fast-clock-wins.md), [two](bugs/suspended-cluster-dates-by-old-time.md),
[three](bugs/lead-unsettled-line-turns-clock-back.md), [four](bugs/rivals-beside-spare-stay-in-doubt.md). Nothing can order two recoveries that never met.

| option | why not |
| --- | --- |
| always trust the wall clock plus a saved correction | Objects go early if slow clocks are set right in an outage, if two clocks step beside a dead member, or if a peer that was left behind is believed. All three are planted bugs of `spec/claims.pml` |
| a clock for each shard | Two fast clocks that start first expire a shard's data. It also needs a second clock for order, and a date beside each tag |
| countdowns | Each handover adds its delay, copies of one tag get different deadlines, and outages are forgotten |

## The rule

A server saves its *lead* over its wall clock. When its clock is unset it *claims* the wall clock plus that lead, so there is only one time to find. That fails if the wall clock was set meanwhile, so a claim is *unsure* if:

- it is earlier than where the clock stopped;
- there is a lead, so [any part of the outage may be a step](bugs/part-of-a-lead-undone.md) of slow clocks;
- the server has never had the time, and has heard of a later one;
- the wall clock ran ahead of the timer, which is a suspension or a step.

After a freeze or a step back, the timer's time is a sure claim. An unset clock takes, in this order:

1. A peer's time. If that goes against its own claim, it needs a quorum of such peers, a quorum of sure claims, or every member's claim behind it.
2. A quorum of sure claims that agree, from timers or from wall clocks that agree too.
3. With every member unset and their wall clocks agreeing, the later of those and the last time that a shard used. The first member proposes it, and it is confirmed once a quorum has saved it.

Rule 2 leaves no outage out. Rule 3 may, but then nobody ran on. Where two histories look alike, the server waits.
Later additions: a clock that waits [denies a time that it can't account for](bugs/word-beside-cut-off-member.md), and [one that was fast](bugs/known-fast-clocks-are-a-quorum.md) needs another to bear it out.

## A lead that has grown

The bit that this section chose is gone, and the table's first option [took its place](bugs/part-of-a-lead-undone.md).

The prototype had one scene that was less safe than lines. The cluster leads by an hour, and most clocks are ten minutes slow as well. They are set right in a short outage, which then looks ten minutes longer.
It saved the lead from before the latest growth, and trusted an outage that was shorter than the difference. But a server that joined later never had the smaller lead.

| option | result |
| --- | --- |
| every claim with a lead is unsure | Safe and shortest. But each cold start with a lead needs every member, and two fault tests would wait for an operator |
| pass the earlier lead on as a number | Rule 3 shrinks the lead by the outage that it leaves out. The number then goes stale, and the prototype dropped it as if the growth had been undone |
| pass on the size of the smallest growth | Survives rule 3, but not a growth that is partly undone. To be exact it needs a list |
| **one bit: the lead didn't come in one step** | Chosen |

A lead that came in one step is either all real or all the clocks' error. In the second case setting them right takes them past the saved time, which shows. Shrinking keeps that true.
(It is false if the clocks go from one error to another, [as a tester found](bugs/part-of-a-lead-undone.md).)
So a server sets the bit when the median's lead is larger than some other lead that it has had or heard, takes it from any peer, and drops it when there is no lead. A disk of `c008a149` with a lead starts with the bit.
The cost is that such a cluster needs every member at each cold start, until its lead is gone. A clock that is fast by less than the lead, and is set right, also sets the bit. One slow clock doesn't.

## The clock in the simulator

The clock was part of `mesh`, with locks, and had only its own small simulation. It is now a pure package, and `mesh` publishes a copy of its state for readers. One seed in twenty runs it under the whole node,
among wall clocks that are wrong, step or are set right, timers that leap, and suspensions. The oracle knows each time to live by the true time.

The first 2,560 such seeds failed seven times. The model and 4,000 histories of the small simulation had shown none of these.

- **A wait with no end, in the prototype.** With a lead, a suspended majority refused the right time of a minority that had run on, and rule 3 didn't apply as those were set. Every member's claim now bears a peer out.
  Reading that code showed a second: a quorum of sure claims never voted while it heard a peer that it had refused. It now does, if their wall clocks agree. If they don't, the quorum may be the slow ones.
- **[A slow pong added to a lag](bugs/slow-reading-adds-to-lag.md),** which was older.
- **Two things that no rule can do,** which the faults now avoid. A suspension of 4.9 s was hidden by a wall clock that was set back 5 s meanwhile. And if most clocks are slow during a suspension, it is left out, and comes back as a step when they are set right.

The next 8,000 failed nine times.

- **Newcomers outvoted a lead** (three). Members were replaced while the time was unconfirmed. Two that had never had it were a quorum of sure claims, and the clock went back by the lead. A newcomer that has heard of a later time is now unsure.
  If every server that had the time is gone first, the lead is still lost. That looks just like a time that was left behind, and to go late is the safe side.
- **An operator's word took one server's claim,** though the other that it heard denied it. That server's timer had leapt. It now takes the earliest claim. A later seed did the same beside a newcomer, which denies nothing, so a claim also counts only if the saved lead was the cluster's.
- **One wait is left** (five). With a lead, most servers are suspended and some of their wall clocks are also set, so their claims differ, while a few run on. Nothing tells those from servers that were left behind.
  Having them give up their time was considered, but two such servers set each other again, and one with no seat doesn't hear the quorum. The runbook says to restart them, and the simulator does so.

After those fixes, one of 12,000 fresh seeds broke a rule of the clock. Every member's wall clock had just gone slow, and all were then frozen, so the freeze was left out as a suspension is. The faults now avoid that too.
Five bugs that were planted in it are each caught within 400. A sixth, that the lead isn't saved, seemed to be caught too,
but that seed had met the newcomers' bug. Without a saved lead a claim is only unsure, which expires nothing early, so it is left to the clock's own tests.

## What it costs

Objects with a time to live wait for every member, or for `confirm-time`, after a suspension of most machines, after any cold start with a lead, and after clocks that were all ahead are set right in an outage.
Lines needed a majority of every shard for some of those, and gave a wrong answer for the first. A restarted server that hears one peer waits if either's clock is slow.
With a lead the outage is still left out, unless a server ran on. In exchange an ordinary cold start no longer waits for a sync.

Any cluster may now have given up a time, so a sequencer [always refuses](bugs/horizon-seconds-ahead-expires-early.md) a horizon that is over 250 ms ahead of its clock. It used to believe up to 5 s until the first cold start.

The code is no shorter: about 1,300 lines before and after.
