# A newcomer consented after the majority had gone silent, and then refused the last copy

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** A member drained beside its one successor, on a link of 30 Mbit/s. A client wrote 600 names while that was copying. Then the other two members froze, and 20 s or more later all three were destroyed.
After `recover`, 390 to 464 of the names had gone back, in five runs of five. If the two were killed instead, which closes their links, none had.

**Cause.** The successor finished its copying from the leaver. Its links to the silent members were still open, so it consented, in nearly every shard. [Such a copy refuses a handoff](consent-refuses-last-copy.md), and lacked what had been written behind its first pass.

**Fix.** A newcomer consents only while a majority of the members is not suspect (`whenMajorityAnswers`). Until then its copy is a warm-up, which becomes the orphan.

**What is left.** A consent that comes just before the loss, or before the members are suspect, was [another bug](consent-refuses-last-copy.md). In three runs with the fix, 0, 28 and 32 names went back, about one shard's worth.

**Cost.** A handover waits while a majority is wrongly suspected.

**Test.** `TestANewcomerOfASilentMajorityKeepsAnOrphan` in the simulator.
