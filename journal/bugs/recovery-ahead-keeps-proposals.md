# No proposal retired while a recovery's time was ahead

**Fixed.** Wasted work. Found by the simulator's [seeds with disasters](../disasters.md).

**How it showed.** An idle place took a new ballot every six seconds, with a sync on each member.

**Cause.** A sequencer forgets the outcomes from before its shard's recovery, or before its own ballot if that is earlier. If the heir's clock had been ahead, each new ballot therefore seemed to have outcomes as new as itself, and so could not retire until the clock had caught up.

**Fix.** That bound no longer keeps a proposal, since every sequencer works it out again from its horizon.

**Test.** `TestAProposalRetiresThoughTheHeirsClockWasAhead`, which fails without the fix.
