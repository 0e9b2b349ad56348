# A listing at a full member that was behind took seconds

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A server missed 50 small writes, and another program filled its disk into the reserve. A listing there took 2.6 to 5 s, of the 5 s that a call has. Listings at the other servers were quick.

**Cause.** A scan reads the entries that its quorum disagrees on, [unless they are large](listing-reads-all-values.md). A full member drops the values, so each such read stalled until the scan was tried elsewhere.

**Fix.** If a member's disk is full, the index waits for the other members whenever a value isn't agreed, and so needs no read.

**Cost.** A round trip to the farthest member. If another member is down too, no majority can hold those objects. Their reads and listings [then fail](full-and-behind-beside-dead-member.md), until it is back or the disk has room.

**Test.** `TestAListingAtAFullMemberReadsNoValues`.

An entry that is both damaged and not agreed was suspected too. The scan reads it, so it fails only while that object's reads do, and never guesses (`TestAListingOutlastsAnEntryThatIsDamagedAndNotAgreed`).
