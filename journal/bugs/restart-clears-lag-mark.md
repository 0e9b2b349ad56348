# After a lagging server restarts, `status` calls the data safe

**Open.** Found by a tester of [the fix for lagging copies](lagging-copy-passes-for-safe.md), which doesn't cover it.

**How it showed.** A server was behind a link of 8 Mbit/s, and `status` said so. Five seconds after its restart, `status` said "The data is safe. Settled". With the other two then killed, `recover` found 141 and 165 of 1,500 objects, in two runs. A server that was down during the writes showed the same.

**Cause,** by reading. The marks are only in memory. The first heartbeat after a start does show the miss, but the copies don't serve yet, and `lags.announce` clears the marks of those.

**The proposed fix** is to suspect every copy from its start until its first comparison has ended. That makes every restart report short copies for longer, so it needs trying against `restart --all` with many shards.

**No test yet.** A restart in the simulator's scene of a lagging copy kept the mark, so the test needs real servers, or a slower start.
