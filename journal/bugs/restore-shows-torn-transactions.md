# Snapshots show parts of transactions during a restore

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** Every transaction had put credits with their debits, 6,000 objects in one place. During the restore, 6 of about 60 snapshots had sides without their other.

**Cause.** A restore puts each object by itself, into a space that already serves. One that is interrupted leaves places in part until it is run again.

**Fix.** A restore first makes a mark, an object in the place. It then judges the place and writes it, and its last transaction deletes the mark. Servers show nothing of a place that has its mark (`update/closed.go`).

| how to hide a large place | verdict |
| --- | --- |
| Close the whole space, in the catalogue | Each member would have to learn of it before the first write. It would also stop the places that are kept |
| Write under other names, and rename at the end | That last step is as large as the place |
| Flag the restored versions, and look for a mark only on meeting one | They keep the flag for ever, so each later read takes a second round trip |
| A hidden mark | It needs a new call, and another to give a restore up |
| **A mark that is an ordinary object** | Chosen. It is sequenced, copied and recovered with its place. A listing shows it, and a delete ends it |

A snapshot already asks a quorum for their proposals, so the answers carry the mark too, and no message is added. A sequencer reads it once in its ballot, beside the first name that it needs.
A snapshot used to keep its probe when it started over. It could then miss a mark that had left the proposal meanwhile (`closed.pml -DKEEPS_PROBE`).

**The first form** closed only large places, and trusted the judgement made when the restore began. A tester of the fix broke it in [four ways](restore-mixes-written-place.md).

**Cost.** Each place takes two writes and a page of its shard's index, with 64 places at a time. A large one is written 127 objects to a round trip. The first unconditional commit of a sequencer waits for one read. None of this has been timed.

**What is left.** Listings, the watch of a single object, and the failure of a conditional delete can show an object early. Plain puts and deletes are still applied to a closed place.

**Tests.** `TestNoSnapshotShowsPartOfARestoredTransaction`, `TestAHalfRestoredPlaceIsClosedUntilItIsFinished`, and `TestAClosedPlaceShowsNothing` with three planted bugs. Random seeds have no restores.
