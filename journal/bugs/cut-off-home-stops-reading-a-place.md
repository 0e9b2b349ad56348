# A cut-off home couldn't read a place once one of its objects expired

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** Under `--survive region --transactions`, a write of 900 KB reached a place as its home was cut off. Once another object there had expired, every read of that object or of the place failed at every server of the home.

**Cause.** Commits stayed in the proposal until two regions held them, so it filled. A read must first commit the deletion of the overdue object, and that waited for room. Enough expiries would have filled it with no write at all.

**Fix.** An expiry needs no second region, which would make its own. Its commit is marked, and leaves the proposal once a quorum has stored it. It passes the queue for room, and has 128 KiB beyond the fullest proposal.
Only behind a commit that must stay can expiries use that up, which takes over a thousand with short names.

A read that covers the large write itself still fails during the cut, since [the home's loss would undo it](read-shows-write-that-home-loses.md).

**Tests.** `TestACutOffHomeShowsWhatTheFarCopyHasAndItsExpiry` and `TestExpiriesThatTheFarCopyLacksFillNoProposal` in the simulator.
They replace `TestACutOffHomeReadsAPlaceInWhichAnObjectExpires`, which required a read of the whole place, and so of the unacknowledged write. The first has the same scene, and reads the expired object in every way. The second reads a whole place.
