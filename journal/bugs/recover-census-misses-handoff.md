# `recover` missed a copy that was handed on during its census

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** In the simulator, in one of 400 recoveries on slow links beside drains. An object went back to an older value, though a running server had the newer one in an orphan, which the recovery overruled.

**Cause.** The census takes each server's answer once. A server answered that it had no copy. A leaver then handed its copy on to that one, and exited before its own answer had arrived. So the census stopped waiting for it, and knew of neither copy.

**Fix.** If a server goes while the census waits for it, every other is asked again (`RecountIfAnyHasLeft`). One that goes after it has answered, and before its copy is merged, already made `recover` refuse.

At first an answer didn't say which question it was for, so one that was under way all through the handoff and the exit still counted. Each round of a census now has a number (`TestACensusCountsNoAnswerToAnEarlierOne`).

**Cost.** One more round of the census, after such an exit.

**Test.** `TestARecoveryKeepsWhatIsHandedOnDuringItsCensus` in the simulator, with a planted bug.
