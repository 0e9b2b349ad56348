# A test looked for the backfill of a server that had never stood in

**Fixed.** A fault of the test. Found by CI.

**How it showed.** `TestAStandInRemembersThatItsCopyIsIncomplete` once saw no backfill after the restart, though the copies were equal.

**Cause.** That run's logs are gone. Stalling the victim's neighbour for 1.5 s or 3 s as the victim dies gives the same failure, two times of two. The region then looks dark, so the neighbour is not invited,
and gets its seats by plain handovers. That is as designed. Fourteen runs with other stalls and slow disks, and 24 with none, did not fail.

**Fix.** The test reads from the neighbour's log whether it died as a stand-in of that shard. If so, the assertion is the old one. If not, the history and the copies are still checked, and a new cluster is set up. Three such clusters fail the test.
