# With no sign of a lead, an old time could return

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Every clock was 30 s ahead. Two servers stopped for a minute, in which the clocks were set right, and the third ran on behind a cut. The two started, and stopped again as soon as one could date an object.
The other then took the third's time, and the clock gained 30 s.

**Cause.** A start that had no sign of a lead settled its [line of time](../clocks.md#lines-of-time) at once, before a quorum had saved the number.

**Fix.** Every cold start waits for that. Only servers that resume their own time after a freeze, with no lead, still don't.
A start can now be cut short in any cluster, and leave a few servers on a line that is never settled. Those go on with updates that meet no expiry, as in other doubts, and take `confirm-time`.

**Cost.** A cold start waits for a sync and two pongs more before it dates or deletes anything. No format changes.

**Test.** `TestATimeWithNoSignOfALeadDoesNotReturn` and `TestAColdStartThatIsCutShortLeavesAWayOut`. In `spec/timeline.pml` the old rule is `UNSETTLED`.
