# A large move raises p99 past three times calm

**Open.** Slow calls; none failed. Found by [a benchmark](../../results/hard-cases.md#the-big-move-at-a-tenth-of-its-size).

**How it shows.** A small form shows it in some runs. Six servers on two cores hold 10,000 objects and take 3,200 calls a second, and one region's two are replaced.
In six runs, the worst 5 s had a p99 of 2.1, 2.6, 3.05, 3.5, 3.6 and 3.9 times calm. In one run with no move, the worst was 1.1 times the whole run's.

Other work shared those cores, so the move may only have taken the last of the CPU. That need not be what happened in the benchmark, which had a machine to itself.

**Cause.** Not traced, and no fix was attempted.

**Test.** `TestALargeMoveKeepsWithinThreeTimesCalm` is that small form, and is expected to fail. On idle cores it may not. It needs `-full`, so CI leaves it out.
