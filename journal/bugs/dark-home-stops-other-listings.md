# Listings of a space with a dark home failed every other space's

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** A hundred clients listed a space whose home was cut off. Nine in ten listings of the default space were refused.

**Cause.** All spaces shared a frontend's 64 slots, and such a listing holds one until it times out.

**Fix.** Each space may have 64 slots of 512. Once 128 are taken, the rest go only to spaces with fewer than four. All three frontends use this pool, and HTTP's status no longer does.

**Cost.** More listings may be under way in all.

**Test.** `TestListingsOfDarkSpacesLeaveSlotsForOthers`.
