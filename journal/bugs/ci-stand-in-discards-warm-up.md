# A replacement threw away half a minute of copying

**Fixed.** A shard was short of a copy for up to 30 s longer than it need be. Found by CI.

**How it showed.** `TestHandoversSurviveADeathAtEveryStep -full` failed once at `87c5a804`. That run's output is lost, so **it is not proven that this was its cause.** [Another](ci-newcomer-outrun.md) is possible.
The test's shard grows by 80 KB a second, so it is largest on a slow machine. Two runs of two on one failed after 38 minutes, with about 180 MB in the shard: the cluster did not settle within 90 s of a death.

**Cause.** When a member has died and its region has no spare server, the replacement warms from another region. After `timing.Spare` it counts as established, and is invited to stand in.
It then dropped all that it had warmed, and its backfill began from nothing. So any copy that took over 30 s was begun twice.

**Fix.** A newcomer that is invited ends its warm-up, and keeps the copy. That was pulled from a member in the same view, like [a pull after a consent](consent-refuses-last-copy.md).
The stand-in is still not complete until it has pulled from a majority, but it fetches only what it lacks. `spec/horizon.pml` has the kept copy, and shows that one from an earlier view would not do.
With 100 MB and slow syncs, two such replacements took 85 s each before, and 49 and 51 s after.
With 170 MB and the full load, side by side on busy cores, the old build failed as above, and the new one settled in 68 s.

**What is left.** One shard is copied at 768 KiB for each round trip and sync, which is under 10 MB a second across 80 ms. On a machine that is slow enough, the test can still reach its limit.

**Cost.** None.

**Test.** `TestANewcomerThatStandsInKeepsWhatItHasWarmed`.
