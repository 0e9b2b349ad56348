# Under load, repair after two deaths took several times as long as at `c008a149`

**Fixed.** A broken promise. Found by an outside tester.

**How it showed.** Nine servers keep five copies, with 18 ms of jitter and 30,000 calls a second. One is slow and is evicted, and then two die. Copies were back after 35 to 66 s, where `c008a149` took 8 to 14.

**Cause and fix.** Those of [the crawl under jitter](jitter-makes-repair-crawl.md): repair yielded to a delay that it hadn't caused, and shared what was left with the eviction. We did not measure that fix's parts apart.

The tester's workload, in turn on a quiet machine of 32 cores. The slow server was evicted in each run, and no call failed.

| build | copies restored after, s | p99 of the run, ms | p99 of its worst 5 s, ms |
| --- | --- | --- | --- |
| `a7246072` | 35.2, 46.0, 36.5 | 256, 268, 237 | 428, 426, 430 |
| `b486953c` | 8.0, 8.2, 8.2 | 236, 213, 237 | 383, 307, 393 |

**Test.** `TestARepairsDeadlineOutranksTheLink`.
