# With five copies, an object that was shown as expired comes back when its home is recovered

**Open.** Wrong answer. Found by the developer of [the rule for reads](../shown.md), by reading, and shown in the simulator.

**How it shows.** The space has five copies, transactions and `--survive region`. A place's sequencer proposes a renewal, which reaches only the far copy. The sequencer dies as the home is cut off, and the other three show the object as expired.
The home is destroyed. After `recover` the object is back, until its new expiry. The renewal's caller was told *outcome unknown*.

**Cause.** A cut-off home shows an expiry because the far copy would make the same. But the home has passed over a proposal that the far copy holds, and a recovery can't tell that from one that was acknowledged.

**Fixed for three copies.** There a quorum at home has both members, so it passes over only the far copy's own proposals. The far copy now sequences no place (`leavesToHome` in `core/update/exposure.go`).
At first it refused what it was sent. In seed 7000000889 a newcomer that didn't know a dead member's region then kept sending it updates. It now stays silent, so the sender takes over.

**Considered for five.** To send a proposal to the far copy only once two members at home hold it isn't enough, since pulls copy it too. To have every expiry wait for the far copy brings back [a far likelier bug](cut-off-home-stops-reading-a-place.md).

**Known fix.** A ballot that lacks the promise of any member at home marks its proposals, until two regions hold one. Expiries under that mark wait for the far copy. That changes the proposal's format.

**Tests.** `TestWithFiveCopiesAnExpiryThatWasShownOutlivesItsHome`, an expected failure. `TestAnExpiryThatWasShownOutlivesItsHome` has three copies, and failed before their fix.
