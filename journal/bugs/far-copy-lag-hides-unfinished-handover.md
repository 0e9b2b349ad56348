# A far copy's drain ended with its successor far behind, and the lag read zero

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** Under `--survive zone`, the far copy drained to a successor that needed over 30 s to catch up. It exited 0, and the lag was 0. Then the home was destroyed. 132 to 140 of 260 objects were gone, all acknowledged over 40 s earlier.

**Cause.** The lag forgot a write once the far copy of that moment had confirmed it. The leaver waited 30 s at most for its successor, unless the space survived a region.

**Fix.** The leaver stays until its successor has caught up, whatever the space survives. Meanwhile the lag runs from the change of seat. If the leaver is down, it is `+Inf`: nobody knows the age of the oldest write that the successor lacks. See [the rule](../releasing-copies.md).

**Cost.** Under `--survive zone` too, a far copy's drain can outlast its notice.

**Test.** `TestTheLagCoversAFarCopyThatHasNotCaughtUp`.
