# With many watched objects, an overload of 8 s went on after its cause had gone

**Fixed.** Crash or hang. Found by a tester of overloads.

**How it showed.** Some 1,800 clients each watched 20 quiet objects, at 60 to 85% of the servers' CPU. 30 s after a surge, over half of all calls were still failing, and clients were moving 700 times a second.

**Cause.** A failing watch read every 100 ms, and not every 1.5 s, and passed no limiter. After 2 s it ended. One ended watch makes its client leave, and start all its watches at another server.

**Fix.** As for [watched places](watched-places-prolong-overload.md), and for followers of logs too.

**Cost.** During an overload, events can be several seconds late.

**Test.** `TestAnOverloadNeitherEndsAWatchNorHurriesIt` and `TestEveryKindOfReadPassesTheLimiter`.
