# A place waited for dead members to read a proposal that had nothing in it

**Fixed.** Failed calls. Found by the simulator, during unreleased work.

**How it showed.** Two members of five were dead, and two couldn't read the place's latest proposal, which had no commits. Nothing in the place could be read or written.

**Cause.** A sequencer may go on without such a proposal, or one whose ballot was closed. That forgets outcomes, so it did so only if no quorum could read it. It counted every member that hadn't reported damage, dead ones too.

**Fix.** It doesn't count suspects that haven't answered. If a readable copy of that proposal is among its promises, it keeps the outcomes.

**Test.** `TestADamagedEmptyProposalDoesNotWaitForADeadMember`.
