# With many watched rooms, an overload of 8 s became an outage that did not end

**Fixed.** Crash or hang. Found by a tester of overloads.

**How it showed.** 3,800 clients each watched one quiet room, at half of the servers' CPU. After a surge of 8 s, nine calls in ten were still failing 40 s later, and watchers heard next to nothing.

**Cause.** A quiet place asks a quorum for its index every 1.5 s. Once that had failed it asked every 100 ms, with eight under way, and each of those asked the members again every 250 ms. None passed the limiter, so they kept each other past their timeouts. After 2 s the watches ended, and their clients moved and read every place again.

**Fix.** An overload ends no watch, and a refused watch waits at least as long as a quiet one. All its reads pass the limiter. [The design](../watches-in-overload.md) has the runs.

**Cost.** During an overload, events can be several seconds late.

**Test.** `TestAnOverloadNeitherEndsAWatchNorHurriesIt`, `TestEveryKindOfReadPassesTheLimiter` and `TestWaitingReadsLeaveRoomForCalls`.
