# A crowd of slow watchers was cut off again and again, and never got a large value

**Fixed.** Crash or hang. Found by a tester of the fixes.

**How it showed.** 200 clients on links of 200 KiB a second watched an object that was given 1 MiB. After 20 s, between 0 and 11 of them had it.

**Cause.** [The budget for events](loop-watch-memory.md) at first closed every slow reader while it was short. Each connected again, began the same event, and kept it short.

**Fix.** Nobody is closed for that. The budget bounds memory by itself, and a reader that takes nothing for 20 s is still cut off.

**Cost.** Stalled watchers can delay other watchers' large events for those 20 s, [unless those watchers speak](dark-crowd-starves-watchers.md). Part of the budget is kept for small ones.

**Test.** `TestALargeValueReachesACrowdOnThinLinks`.
