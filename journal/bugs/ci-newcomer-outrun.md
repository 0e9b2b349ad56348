# A test needed a newcomer to win a race

**Fixed.** A fault of the test. Found by CI.

**How it showed.** `TestHandoversSurviveADeathAtEveryStep -full` failed once at `87c5a804`, after about eight passes. That run's output is lost, so **it is not proven that this was its cause.** [Another](ci-stand-in-discards-warm-up.md) has been reproduced.

**Cause.** One of the test's deaths is of a newcomer that has just been filled. But the two members that stay are a majority, and install the new configuration as soon as both are filled. A newcomer that is slower
never passes that step, which is as designed. The test tried 13 times, and then failed.
With a light load the newcomer missed the step in about 25% of tries, at `1b4b0940` too, and in 65% while the host stole half of the CPU. With the full load and 75 MB in the shard, it missed 23 of 39.
A run has about twelve such rounds, so at 60% one run in 60 fails, and at 70% one in nine. We never saw 13 misses in a row ourselves.

**Fix.** The first two tries are as before. From the third, the network loses the stayers' word that they are filled (`POST /debug/lose-filled`, which a production build lacks) until the newcomer has died.
The handover then can't end without the newcomer's fill, even if that is a stand-in.

**Cost.** None in a production build.

**Test.** With the word lost, the newcomer died at that step in every one of 76 tries, some of them with slow disks.
