# A step that undid a part of a lead passed for an outage

**Fixed.** Wrong answer. Found by a tester of the fixes, by reading the argument for [a lead that came in one step](../clock-claims.md#a-lead-that-has-grown). No release had it.

**How it showed.** All three clocks were an hour fast, and then an hour slow, so the lead was two hours. They were set right in a short outage. The cluster clock gained an hour, and objects with half an hour to live were gone.
Right clocks that went an hour slow, and were set nearly right in the outage, made it gain nearly that hour. `c008a149` resumed from the saved time in both.

**Cause.** The rule took a lead that came in one step to be all real or all the clocks' error. It is both if the clocks go from one error to another, and a step need not set them right.
The model has one size of error, and the simulator's slow clocks were right before and after, so neither could show it.

**What no rule can do.** A step of the wall clocks by ten minutes, with no outage, leaves the same disks and readings as an outage of ten minutes. So any outage that counts can be a step, and the cluster clock can gain as much.

| option | result |
| --- | --- |
| only an outage of up to two minutes counts | Tried first. A reboot needed only a quorum, but a step of 30 s in an outage of a minute still gained 30 s, where `c008a149` gained nothing |
| **no outage counts while there is a lead** | Chosen, since two narrow rules had each left a hole. The bit for a lead that has grown went too, from memory, pongs and disks |

**Cost.** With a lead of over a second, every cold start needs every member or `confirm-time`, even with right clocks, and objects go later by the outage. `c008a149` needed a majority of every shard. Without a lead the wait is as it was.

**What the wait uncovered.** An operator's word with a lead was now common, and it leaves the outage out. A member that is only cut off then has a later time. Tests that used to start a pair behind a cut showed three ways back for that time:

- The word counted before a quorum had saved it. With a lead it is now a proposal, as the time of all members is.
- A second word took any running peer's time. A restarted server now refuses one that is beyond its claim.
- One peer's word let a server take the median of all its peers. It now counts only for that peer's time.

**What was left,** of which the lock has [since been fixed](word-beside-cut-off-member.md). The runbook has always required missing servers to be stopped before `confirm-time`. That now matters more. On real processes, a pair was given the word behind a cut, granted a lock of 20 s, and restarted beside the third. After a second word the lock had another holder, 3 s after the first.
The likely cause, which was not shown, is that clocks which wait dispute nothing, so the third stayed confirmed and deleted the lock. To have their claims dispute it was not tried.
Likewise, servers that `recover` gave up can turn the clock back, if they are given the word behind a cut and then get seats.

**Test.** `TestAStepThatUndoesPartOfALeadIsNoOutage`, whose last case failed under the two-minute rule. `TestWithALeadAColdStartWaitsForEveryMember` and `test/faults/clocklead_test.go` check the wait and its ends.
