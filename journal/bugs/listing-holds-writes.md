# A listing held its own client's writes and events for seconds

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A client listed a place that it also watched, and put each name, while another created 50 names a second. Puts took 5 s, the watch fell silent, and an ownership was lost. Go and TypeScript.

**Cause.** [The listing's hold](short-listing-goes-back.md) lasted while the application's loop ran, so a write there waited for the listing, which waited for the write. The round of reads under the hold could also take a second.

**Fix.** The hold ends before a name is given. Doubts of known version are read 64 at a time, without their values, and a round holds others back only if it fits in one such batch, or after five rounds.
The tester's slowest put then took 0.14 s.

**Cost.** A name that is created while the loop takes the last names can be missing, as [the limits of a listing](client-long-listing-lacks-new-name.md) say. Up to 64 changed values can now be asked for at once.

**Tests.** `TestAListingHoldsNothingBackWhileItsLoopRuns` and `TestALongRoundOfReadsHoldsNothingBack`, and their twins in TypeScript.
