# An old version's expiry deleted the renewed object

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock had a lead, two servers of a shard had outlived the rest, and all had restarted. Sessions were then renewed for 20 s at about their old expiry. Up to 50 of 640 were gone seconds after the renewal was acknowledged.

**Cause.** A sequencer refuses updates of a version that is due only by a horizon that is ahead. It exempted the servers' own expiries, and took the current version for overdue before it checked which version the expiry was for.

**Fix.** An expiry of another version fails its condition first. The tester tried this on real servers, and lost none of 640, twice. It costs nothing.

**Test.** `TestAHorizonThatIsAheadLetsNoOldExpiryDeleteARenewal`.
