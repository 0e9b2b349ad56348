# A crowd that joined one log stalled its servers

**Fixed.** Failed calls. Found by a tester of logs.

**How it showed.** 1,000 clients followed a chat of 1,000 short lines from `Oldest` at once, on three servers with three cores. They took 32 to 44 s, and 34 to 66 of another space's puts failed meanwhile.

**Cause.** A follower's first read must begin after it came, so none was shared, and 512 could run at once. Each page costs every member milliseconds of its loop. Pages passed no limiter, and those that outlasted 4 s were thrown away and read again.

**Fix.** Newcomers at one position wait for the read that is under way, and then share the next, as watchers do. One log has at most 16 reads under way at a server. Pages pass [the limiter](../watches-in-overload.md).

**Cost.** A newcomer can wait for one more read. A member still indexes a whole page for a read with a small limit.

**Test.** `TestACrowdOfNewFollowersSharesReadsThatBeganAfterItCame`.
