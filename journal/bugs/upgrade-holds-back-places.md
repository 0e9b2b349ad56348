# A home that was lost just after the upgrade had all its places held back

**Fixed.** Failed calls. Found by a tester, on real processes.

**How it showed.** For 6 to 10 s after an upgrade from `a7246072`, while `status` called every copy complete, the loss of a home left every place of a `--survive region` space waiting for `put-back`.

**Cause.** An older disk has no mark that its copy is gapless, and gets one by a pull. The far copy asked a member that had started with it and didn't vote yet. Such a member answers nothing, and a paced pull waited 8 s before it asked the next.

**Fix.** In its first three such pulls after a start, a far copy waits for a listing only as long as an unpaced pull does (`eagerMends`). Later ones are as patient as before, so a slow source still serves.

**What is left.** The mark still comes a moment after the copy votes, and `status` doesn't wait for it. Other members may take the 8 s. A place that is held for that reason has lost nothing.

**Test.** `TestAFarCopyProvesItsPlacesSoonAfterAnUpgrade`.
