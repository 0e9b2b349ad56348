# A sweep could count an agreement that a catch-up had not restored

**Fixed.** Wrong answer. Found by reading, after a tester's question.

**How it showed.** In a scripted test only. Of five members, one agrees to a sweep, reboots with a disk that has forgotten that, and catches up before the sweep has its quorum. That leaves it about two seconds.

**Cause.** A catch-up takes `Horizon.Expired` from the other members, but the sweeper raises its own last. So nobody had it yet. The sweep still counted the agreement, while a quorum with that member could renew the object.

**Fix.** A sweeper forgets a member's answers when that member begins to catch up (`recall`), and asks it again. A sweep that ended earlier has its horizon on the others before they are pulled from.
`Horizon.Cutoff` needs no such rule, since a member raises its own before it asks the others.

**Cost.** None.

**Tests.** `TestASweepDoesNotCountAMemberThatHasBegunToCatchUp` and `TestACatchUpRestoresThePromisesOfAHorizon`.
