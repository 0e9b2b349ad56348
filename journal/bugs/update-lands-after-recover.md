# An add that `recover` seemed to lose took effect later

**Fixed.** Wrong answer. Found by an outside tester, on real processes. Unreleased work knew it as `update-returns-after-recovery`.

**How it showed.** After a recovery, counters read 1. Within 25 s they read 101, with no call in between.

**Cause.** The survivor had accepted a proposal, and not stored its version. Reads don't look at proposals, but the next sequencer adopted it.

**Fix.** A sequencer adopts no version from before [the latest recovery](../eras.md), and answers a retry of such an update as unknown. Places keep their proposals, since their reads do look at those.

**Cost.** An update that survives only as a proposal is lost, and not saved.

**Tests.** `TestAnAddThatIsGoneAfterARecoveryStaysGone`, and `ADOPTS` in `spec/eras.pml`.
