# Watches that were dropped just after their read escaped the byte rate

**Fixed.** Security. Found by a tester of the fixes.

**How it showed.** A token that may read 32 MiB a second watched large values, waited 150 to 300 ms, and dropped them. The servers sent each other up to 70 MiB a second. No bystander was harmed.

**Cause.** [The fix for early drops](loop-watch-churn.md) counted a read as paid once its event was offered. If the event was then refused as over the rate, or was still queued at the drop, nobody paid.
A Redis subscription never paid for its first read, which causes no notification.

**Fix.** An object's value is charged even if its event is refused. A place's last watcher pays for what it leaves untaken. A subscription pays for every value that was read for it.
The same attack now causes 15 to 25 MiB a second between servers, by how many of the objects its server holds.

**Cost.** A token that is over its byte rate takes a little longer to get out of debt.

**Test.** `TestWatchesThatAreDroppedLateKeepToTheByteRate`, with `-full`, and `TestASubscriptionIsChargedForItsFirstRead`, in `test/security`.
