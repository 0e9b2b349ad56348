# A busy region that turns slow fails calls until its clients have left

**Open.** Failed calls. Found by [a benchmark](../../results/sick-servers.md#a-whole-region-is-slow).

**How it shows.** Six servers in three regions take 8,750 calls a second, and one region's two are throttled to about 5% of the time. In six runs of six, 1,512 to 5,119 calls failed, nearly all as *unavailable*.
In the three runs that were timed, they had all begun in the first 8 s.

| the region is frozen for, between turns of 5 ms | calls a second | runs in which calls failed |
| --- | --- | --- |
| 95 ms | 2,300 | 0 of 1 |
| 95 ms | 8,750 | 6 of 6 |
| 295 ms | 2,300 | 2 of 6 |
| 295 ms | 6,750 | 0 of 5 |

**Cause.** Not traced. Probably the servers fall behind while they still answer often enough to keep their clients, who stay until the verdict on the region, some 4 s later.

**Not tried.** No fix was attempted.

**Test.** `TestARegionThatTurnsSlowFailsNoCall` is expected to fail. It needs `-full`, so CI leaves it out.
