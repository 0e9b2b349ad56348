# With five copies, an object that was shown as expired comes back when its home is recovered

**Fixed.** Wrong answer. Found by the developer of [the rule for reads](../shown.md), by reading, and shown in the simulator.

**How it shows.** The space has five copies, transactions and `--survive region`. A place's sequencer proposes a renewal, which reaches only the far copy. The sequencer dies as the home is cut off, and the other three show the object as expired.
The home is destroyed. After `recover` the object is back, until its new expiry. The renewal's caller was told *outcome unknown*.

**Cause.** A cut-off home shows an expiry because the far copy would make the same. But the home has passed over a proposal that the far copy holds, and a recovery can't tell that from one that was acknowledged.

**Fixed for three copies.** There a quorum at home has both members, so it passes over only the far copy's own proposals. The far copy now sequences no place (`leavesToHome` in `core/update/exposure.go`).
At first it refused what it was sent. In seed 7000000889 a newcomer that didn't know a dead member's region then kept sending it updates. It now stays silent, so the sender takes over.

**Considered for five.** To send a proposal to the far copy only once two members at home hold it isn't enough, since pulls copy it too. To have every expiry wait for the far copy brings back [a far likelier bug](cut-off-home-stops-reading-a-place.md).

**Fix for five.** A ballot that lacks the promise of a member at home is *blind*, and so is one that adopts a blind proposal, until a second region has voted for it (`core/update/blind.go`).
Its expiries wait for the far copy, and no blind ballot retires its place. The mark is two bits of the proposal's number, so the disk's format is the same.

**What the first plan missed.**

- The dead sequencer may be replaced during the cut, and then every member at home has promised. So after a change among five members, each pulls once from the far copy, and a ballot is blind unless one of its promises follows such a pull.
- `spec/blind.pml` showed a blind ballot adopting an unchosen expiry from an earlier ballot than the renewal's. To hold back every adopted expiry hid ones that had been shown, and failed `TestACutOffHomePassesOnWhatTheFarCopyHas`. So they wait only if the sequencer hasn't stored them.

**Cost.** With five copies, a cut-off home that also lacks a member can't read an object that has fallen due in a place, until the heal. With three, that is so only for a ballot whose far vote was on its way at the cut.
A new ballot waits a moment for the last promise from the home. A promise has one more field.

**Not covered, by reading.** The need for that pull isn't saved. A fall from five copies to three during the cut, and then a restart, would lose it.

**Tests.** `TestWithFiveCopiesAnExpiryThatWasShownOutlivesItsHome` has three scenes, and each catches a planted bug. `TestAnExpiryThatWasShownOutlivesItsHome` has three copies.
