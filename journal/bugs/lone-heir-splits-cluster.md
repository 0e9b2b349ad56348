# The members that a lone heir's `recover` had overruled served beside it

**Fixed.** Wrong answers and lost data. Found by a tester, on real processes.

**How it showed.** An only heir's disk was restored from a snapshot while the later members were down, and the operator ran the `recover` that `status` printed. When those members returned, they served the state that had been given up, and both sides confirmed writes.

**Cause.** They had seen the heir's disk further on, and refused its link. It was the only server that knew of the forced view, so they never heard of that. They stopped waiting for it, and were a majority of their old view.

**Fix.** If a recovery gives an unproven disk all its seats anew, the disk saves the number that was forced on the first shard, and tells it in each greeting (`HeirOf`). A server that has not heard of that recovery drops its mark, and so does one that has heard, has no seat in a recovered shard, and still has its old copy (`NoteHeir`).
The link opens, and they learn the view before they vote. The disk claims no seat from before the recovery, so the mark has no shard left to protect from [a twin](member-forgives-twin.md).

| other options | verdict |
| --- | --- |
| The heir sets its disk aside when it is refused | Its forced view and its later writes go with it, and the others serve what was given up |
| A refusal carries the views | It covers more. But a greeting would have every shard's view, and the returners still couldn't reach the heir to save their values |
| Forgive marks from before the catch-up | It misses a snapshot from two starts earlier |

At first any seat kept the mark. A tester showed that a returner with a seat in a space from after the snapshot then refused the heir, if it had heard of the recovery second-hand, and the heir set its disk aside. `TestALaterMemberThatHearsSecondHandAdmitsTheHeir` shows it. Until such a returner has dropped its old copy, it wouldn't notice a twin of the heir.

**What is left.** The heir is still refused if the recovery left it a seat in a shard that it didn't restart, or none in the first. Another server then took part, and tells the returners, unless that is down too. They are then named servers that reach nobody.
If its snapshot has [forgotten an earlier recovery](earlier-recovery-outranks-later.md), the returners halt.

**Cost.** A field in the greeting. The number is saved in a field of the ledger that was zero.

**Tests.** `TestLaterMembersHearOfTheRecoveryOfAnOldOnlyHeir`, with a planted bug, and `TestLaterMembersServeNothingBesideARecoveredOnlyHeir` on real processes.
