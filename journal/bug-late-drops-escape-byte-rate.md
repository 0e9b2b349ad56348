# Watches that are dropped just after their read still escape the byte rate

**Open.** Security. Found by a tester of the fixes.

**How it shows.** A token that may read 32 MiB a second watches large values, waits 150 to 300 ms, and drops them. The servers sent each other up to 70 MiB a second, against 14 for gets. No bystander was harmed.

**Cause, by reading.** [The fix for early drops](bug-loop-watch-churn.md) counts a read as paid once its event is offered. If the event is then refused as over the rate, or is still queued at the drop, nobody pays.

**To try.** Charge for whatever is undelivered when a watch ends. Nothing has been tried yet.

**Test.** `TestWatchesThatAreDroppedLateKeepToTheByteRate`, which is expected to fail.
