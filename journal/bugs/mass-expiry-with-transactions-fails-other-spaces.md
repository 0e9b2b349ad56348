# A mass expiry in a space with transactions failed other spaces' calls

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** While 50,000 names with no tag fell due, over 2,800 of 25,000 calls in the default space failed.

**Cause.** An expiry was noted under its object's name, but ran under its place's. So none ever counted as under way, and their bound held nothing back.

**Fix.** Each is counted from its start to its end.

**Cost.** Such a space deletes at most 256 objects at a time on each server, as was meant.

**What is left.** The tester of clients still saw it in two runs of two: 122 calls failed with three servers on three cores, and 2,558 on busy ones. Two later runs, on three cores and on four, failed none. These expiries don't yield to clients.

**Test.** `TestExpiriesInSequencedPlacesAreBounded`.
