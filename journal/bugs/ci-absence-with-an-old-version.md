# A watch reported a deletion with an older version than its client had seen

**Fixed.** Wrong answer. Found by CI.

**How it showed.** The history check of `TestLimits` said "version went back". A Go client had read an object as absent after a second delete, and its watch then gave the first delete's event, with that delete's version.
A put between the two had a higher one.

**Cause.** The client let any absence follow any other, as they say the same. But Go's events also carry the tombstone's version. TypeScript and C# give no version with an absence.

**Fix.** An absence that another has overtaken takes the newer one's version, or none if that had none. This holds for places too. It costs nothing.

**Test.** `TestAnAbsenceNeverHasAnOlderVersionThanItsClientHasSeen`.
