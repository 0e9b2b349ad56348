# After a repeated proposal, an idle object's ballot was never closed

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** Counters got one add each while the disks were slow, and were then idle. Once their records had been damaged on every disk, further adds failed,
though [a lost record of a closed ballot](lost-record-stops-listings.md) should stop nothing.

**Cause.** A sequencer repeats a slow proposal, and the repeat has no updates of its own. With nobody to answer, the sequencer didn't note that this last proposal was stored, and so never closed its ballot.

**Fix.** It waits for every chosen proposal to be stored. That costs no message if a quorum is known to hold the version.

**Test.** `TestABallotIsClosedAfterARepeatedProposal`.
