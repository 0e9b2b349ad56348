# With one server dead, listings and backups failed for good behind a run of tombstones

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A dead member stops tombstone GC. After 130,000 short-lived events in one place, every listing of it failed, and so did every backup.

**Cause.** A scan answered only once it had found a live name, and took a round trip for each page of tombstones. It ran out of its 5 s, and the next attempt began at the same place.

**Fix.** After a fifth of its time, a scan that has found only tombstones returns an empty page with a cursor. Clients and the backup already go on until the cursor is empty.

**Cost.** A request between servers has one more field, since an older relay can't take such a page.

**Test.** `TestAListingOutlastsTombstones`.
