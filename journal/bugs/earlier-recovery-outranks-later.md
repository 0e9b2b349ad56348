# A recovery that a snapshot has forgotten outranked the later one

**Fixed.** Wrong answers and lost data. Found by a tester of the fixes, on real processes.

**How it showed.** As in [a lone heir's split](lone-heir-splits-cluster.md), but between the snapshot and the later members' joining, the heir had another `recover`. With one such, the returners served beside the heir in 5 runs of 10. With three, in 5 of 6 the heir set its disk aside, a confirmed put was undone, and `lost+found/` was empty.

**Cause.** A recovery adds a random leap to the view that its heir knows (`LeapTo`), so the forgotten one's number may be the higher. The returners then take themselves for the later side, and refuse the heir.

The fix of the split didn't make it worse. The same script showed it in these runs, and with the same harm in both builds:

| forgotten recoveries | at `f84ebdee`, before that fix | at `93ac5fd03` | harm |
| --- | --- | --- | --- |
| one | 8 of 8 | 5 of 8 | The returners serve beside the heir |
| three | 6 of 6 | 5 of 6 | Every server has the value that was given up |

**Tried: a leap that rises with the wall clock.** The heir put its wall clock into its nonce, in quarters of a second since 2026, and never lower than in its last draw. The leap began at that or at the known view, whichever was higher.
A prototype ran on real servers, with three forgotten recoveries. An offset in the prototype stood for the clock's change before the last recovery.

| random leaps | the last recovery's clock | showed |
| --- | --- | --- |
| 65,536, as today | seconds later | 6 of 6 |
| 65,536 | a day later | 0 of 6 |
| 16 | seconds later | 0 of 6 |
| 16 | a day earlier | 6 of 6 |

It was not kept:

- The count of leaps must fit in 32 bits, as it is the upper half of an update's number (`leastRMWIn`). Those can't hold both a fine time and a wide random part.
- With today's random part, each forgotten recovery may put the number 4.5 hours ahead of the clock. Only recoveries further apart than that are ordered.
- With 16 leaps, two rival recoveries at one moment would force the same number once in 16 times, and neither would give way. That is by reasoning, and wasn't run.
- A wrong clock is worse than chance. If the last recovery's clock is behind, as a snapshot's may be, it always loses. With one forgotten recovery, a random leap wins about half of the time.

**Fix.** Servers tell each other which recoveries they follow, and [rivals halt for an operator](../rival-recoveries.md).

**Tests.** `TestFollowersOfAForgottenRecoveryUndoNothing` on real processes, the scenes of `rivalrecoveries_test.go` with four planted bugs, and `spec/rivals.pml`.
