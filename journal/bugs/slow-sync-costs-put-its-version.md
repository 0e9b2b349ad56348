# A slow sync could cost a retried put its version

**Fixed** in part. Broken promise. Found by CI, in `TestADeathFailsNoOperation`.

**How it showed.** Five seconds after a death, every write stalled for over a second, as if the disk had. Two puts then succeeded with no version.

**Cause.** A retry asks the members what they have voted for, and each answers after a sync. After three resends it gives up on those that are missing, and settles for having been overwritten.
With a round trip of 1 ms that is soon. It gave up even on its own report. The logs don't say which reports were missing, so that this is what CI met is inferred.

**Fix.** It never settles so before its own report has come.

**Left.** It still gives up on a live peer whose sync is slow. That matters if a second member is missing. To wait for every live peer would fail writes beside one that is up and can't vote.

**Test.** `TestARetryKeepsItsVersionWhileItsOwnReportIsToCome`.
