# A recovery lost the deletes of a last copy that a member had taken in

**Fixed.** Lost data. Found by a tester, and admitted in the documents.

**How it showed.** A shard had lost its majority, and a leaver's only taker had rebooted. The leaver was killed. After `recover`, a deleted object was back, and a later value was only under `lost+found/`.

**Cause.** A copy that may go on voting must refuse such versions. It saved the values, and kept nothing of the deletes.

**Fix.** Each refused version leaves a marker, and takes its place as a view is forced ([deferred.go](../../internal/core/reconfig/deferred.go)).

**What is left.** That leaves out a set-aside disk, a copy from the other side of a recovery, and a place with transactions, which it could tear. Their values are saved as before. That is [still open](set-aside-last-copy-loses-deletes.md).

**Test.** `TestAnHeirPlacesWhatItHadToRefuseOfALastCopy`, with a planted bug.
