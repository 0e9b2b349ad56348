# A step that undid a part of a lead passed for an outage

**Fixed, but for two minutes.** Wrong answer. Found by a tester of the fixes, by reading the argument for [a lead that came in one step](../clock-claims.md#a-lead-that-has-grown). No release had it.

**How it showed.** All three clocks were an hour fast, and then an hour slow, so the lead was two hours. They were set right in a short outage. The cluster clock gained an hour, and objects with half an hour to live were gone.
Right clocks that went an hour slow, and were set nearly right in the outage, made it gain nearly that hour. `c008a149` resumed from the saved time in both.

**Cause.** The rule took a lead that came in one step to be all real or all the clocks' error. It is both if the clocks go from one error to another, and a step need not set them right.
The model has one size of error, and the simulator's slow clocks were right before and after, so neither could show it.

**What no rule can do.** A step of the wall clocks by ten minutes, with no outage, leaves the same disks and readings as an outage of ten minutes. So any outage that counts can be a step, and the cluster clock can gain as much.

| option | result |
| --- | --- |
| no outage counts while there is a lead | Safe, and the bit for a lead that has grown could go. But with a lead every restart of all servers needs every member, even with right clocks. Fifteen tests of package `clock` fail, most because they wait |
| **only an outage of up to two minutes counts** | Chosen. A restart or a reboot still needs only a quorum, and the gain is two minutes at most, where it was the whole lead. The number is a judgement, and was not measured |

**Cost.** With a lead, an outage of over two minutes needs every member or `confirm-time`, and objects go later by its length. Without a lead nothing changes.

**What is left.** If most clocks go slow, and a step in an outage leaves them with another error or undoes only a part of the lead, objects can go up to two minutes early. That needs most clocks to be wrong in two different ways.

**Test.** `TestAStepThatUndoesPartOfALeadIsNoOutage`. `TestSlowClocksGainNothingHoweverTheyCameByALead` now also has an error of 20 s, since the new rule alone would pass its ten minutes.
