# A copy that was given up threw away the commits in its proposals

**Fixed.** Lost data. A developer found it by reading, during unreleased work.

**Cause.** A transaction is acknowledged once its proposal is chosen, so a copy may have it nowhere else. The walk through an overruled copy passed over all internal records.

**Fix.** The walk and the merges save the last version of each name in a place's proposal.

**Tests.** `TestWhatIsOnlyInAProposalIsSaved`, `TestTheCommitsInAGivenUpProposalAreSaved`.
