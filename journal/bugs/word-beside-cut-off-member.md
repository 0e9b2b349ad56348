# After `confirm-time`, a member that was only cut off expired a lock early

**Fixed.** Wrong answer. Seen on real processes after [the previous fix](part-of-a-lead-undone.md), which left it as a warning in the runbook.

**How it showed.** With a lead, two servers stopped and the third ran on behind a cut. The two resumed on an operator's word, which leaves the outage out, and granted a lock. They restarted beside the third, and the lock got a second holder.

**Cause.** The two refused the third's time, and waited. But only set clocks disputed a time, and a server that waits still votes on objects. So the third stayed confirmed, had a majority, and judged the lock by its later time.

**The rule.** Every majority of every shard has a server that has saved the earlier time, and such a server contradicts the later one whether its clock is set or not.

- An unset clock's reading says the latest time that it can account for, and it *denies* any later one. A clock that a member denies is confirmed only with a majority of some shard, as in a dispute. The handshake carries the reading, so it comes before any vote.
- A proposal counts only when the members that haven't saved it are a majority of no shard. Those that ran on can then never outvote a dispute or a denial.
- Set clocks that are no quorum give way to an earlier word. Without that, seed 2300020708 ended in a dispute of two against one, which only restarts could end.

| option, each judged on paper | why not |
| --- | --- |
| the word takes the wall clock plus the saved lead, so that there is no later time | If slow clocks were set right in the outage, that gains the step. The operator vouches for the wall clock now, and not for what it was |
| with a lead, a server gives its time up when it hears no quorum | Every server would need links to a quorum at all times, and a cut would lose the one clock that knows how long the outage was |
| date by the later time, and judge by the earlier | Two clocks in every message and on every disk, until the last member is back |
| always have the operator name the missing servers as stopped | Often nobody knows, and with one of three missing it isn't needed |

**What needs the operator's word.** Let the missing servers be a majority of some shard. In one history they are dead, and slow wall clocks were set right by ten minutes in an instant's outage. Only the saved time is safe.
In another the outage took ten minutes, and they ran on and still serve that shard. The servers that are heard have the same disks and readings in both, so they must choose the saved time in both, or wait.
In the second, the missing ones have heard nothing new, and are promised that their shard works with its majority. So there are two confirmed times, each with a majority behind it. Dates don't say which clock gave them, so what the earlier dates, the later can delete.
Unless dates carry that, only waiting is safe. So `confirm-time` refuses, and prints the command that names those servers as stopped. A word that was false could still expire objects early, [until words were counted](time-left-behind-passes-for-current.md).

**Found on the way,** by reading the previous fix:

- A second `confirm-time`, as after a timeout, confirmed a proposal that no quorum had saved.
- If all clocks were ahead and were set right in the outage, the word left the outage out and was no proposal at all.
- A second word took the later time if the first had used up the lead.
- A restarted server took the later time if its wall clock had been set back, or forward by more than the outage that was left out. It now takes a lone peer's lead only if that is its own claim, to a second. A step of just that outage's length still fooled it.
- A shard's majority that had run on, and then *stopped*, brought its time back at the next election by all members. A time beyond a quorum's claims no longer counts as used.
- A set clock that stepped back to a proposal stayed sure, and so settled it. It now proposes too. This one has no test of its own.

The first version of this fix still let any word override a denial. Random histories with words at any server showed that once in 5,400: a server that had been left behind was given the word while it was alone again.
A word now overrides a denial only for a time that the vouched wall clock bears out.

**Cost.** With one of three servers down, a restarted one whose clock is slow by more than a second, but less than its outage, now puts the third in doubt too. It looks just like one that has resumed from an earlier time.
With a lead, a word given beside a running peer can turn the clock back where it used to take that peer's time. A pong has 8 more bytes.

**Tests.** `internal/core/clock/leftbehind_test.go`, `TestALockOutlivesAnOperatorsWordBesideAServerThatIsCutOff` on real processes, and `WORD` in `spec/claims.pml`.
