# Locks in a place starved its tombstone GC

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** With no fault, 400 short locks a second in one place kept every tombstone of its shard from being collected, until new names were refused.

**Cause.** A member ignored a whole page of a GC if any one of its names had an update under way. New ones began during each crossing between regions, so no page was ever answered.

**Fix.** The member answers with the names that must stay, and the collector takes those off the page. The rule is unchanged: a tombstone goes only if every member has held it while its object had no proposal.

**Cost.** Two messages use fields that they didn't. An older collector would ignore the names, so a member sends them only to one that asks (`Partial`), and otherwise stays silent as before.

**Test.** `TestLocksDoNotStarveTombstoneGC` on real servers, and `TestAProposalKeepsOnlyItsOwnTombstone`. The planted bug "a tombstone goes while its object has a proposal" follows the new line.
