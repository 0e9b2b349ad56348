# A backup over a slow link could time out again and again

**Fixed.** Failed calls. Found by CI, in the hunt for [another failure](ci-race-detector-crashes.md).

**How it showed.** `TestABackupFitsItsReadsToASlowLink` took over its six virtual minutes about once in 200 runs, depending on the order of its goroutines.

**Cause.** A timeout shrank the window only to an eighth, which could still be more than the link carried. And a few small values that were left then doubled it again, for the next large ones.

**Fix.** A timeout takes the window back to where it starts, and from then on it grows by one for each quick read. The first change alone was not enough. With both, the slowest of 2,600 runs took under 290 s.

**Cost.** After a read has timed out, a backup needs 280 quick calls to regain its full pace.

**Test.** `TestSmallValuesDoNotOpenTheWindowWideAfterATimeout`, and the test above, unchanged.
