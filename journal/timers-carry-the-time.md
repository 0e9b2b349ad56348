# Timers carry the time, and wall clocks only propose a jump

**The problem.** The cluster clock believed a quorum of the default space, which used to be every server. With lists of regions it can be one region. Testers then had
[four fast clocks of twelve expire every lock](bugs/few-listed-clocks-expire-all.md), and [three restarted servers step six running ones](bugs/one-regions-clock-steps-running-cluster.md).

**The choice.** Two rules, in `core/clock/leftout.go` and `sites.go`.

1. Wall clocks never step a running cluster. If all have passed its time, it is in doubt until `confirm-time`. That was already so after an outage had been left out.
2. A cold start must believe a jump, or outages wouldn't count. The default space's quorum still proposes it. Most regions that hold any shards must then bear it out, each by most of its machines, and so must half of the machines that are running.

| option | verdict |
| --- | --- |
| Let every space's shards vote | One home with many shards would be a quorum |
| Never jump | Locks would outlive every outage, and to find the last time used needs every shard |
| Count servers | A trial of 18 lines ended both bugs. But eight servers on one fast machine are eight clocks |
| Count only the machines that are heard | The fast ones win by starting first |
| Take each unheard server for a machine | One large machine that stays down then blocks a region's cold start. So each member's machine is saved beside its region |
| Use machines' names as gossip gives them | The name is the kernel's boot id, so after a power cut a machine would count under two. The saved names are used until the time is confirmed |
| Require most regions, with no exception | Two regions could never do without one. Nor could three regions of two machines, with one down in two of them. So halves will do if they are most of the machines, and the servers break a tie of those |
| Count every relay ever seen against | Relays come and go. Only those that gossip lists as running count, heard or not |
| Run on by the timers when every wall clock is ahead | Nothing would be unavailable, but the next cold start would make the step with nobody asked |

**A wrong guess.** The first version asked newcomers to bear out a lead, of which they can know nothing. A frozen server beside two newcomers then never got its time back. They now vouch only for the wall clocks.

**Cost.**

- After every machine is suspended, objects with a time to live wait for an operator. That includes a cluster in containers on a laptop. `theseus dev` gives the word itself, since its servers have one clock.
- A cold start waits if the default space's clocks are wrong, though most others are right, or if most regions with shards are dark.
- The cluster config has a new field, which older releases ignore. Each server saves that config once more after a member's machine has restarted.
- A server of an older release still elects by the old rule, and the others follow it if it has a quorum.
- No call's path has changed.

**Tests.** `spec/regionclock.pml`, `core/clock/sites_test.go`, `TestNoMinorityOfClocksMovesTheTime` in the simulator, and `TestTheServersGetOverAStepOfTheClock` for `theseus dev`.
