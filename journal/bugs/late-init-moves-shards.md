# A late `init` made founders lose their seats

**Fixed.** Needless copying just after `init`, and a test that failed in CI. Found by CI.

**How it showed.** `TestACutOffRegionMovesNothingWithFiveCopies` failed in two whole runs in a row, at `187f6057` and at the code of `f84ebdee`. One server had begun to copy a shard or two. No answer was wrong.

**Wrong guesses.** The test cuts a region off, so we looked for a gap in the rules that hold moves back during a partition, and then at balance. 88 real runs and 800 simulated cuts showed nothing, since all of them started their servers quickly.
The second failure's logs had the clue in their first lines. In both runs, the machine was so busy that the nine servers took over 11 s to start.

**Cause.** A member that is running but doesn't vote keeps its seats for 10 s (`timing.Start`). That was counted from when gossip first listed it, which for a founder is before `init`. Gossip brings the news that a founder votes up to two seconds late.
So whoever heard late took the founder for overdue, and began to replace it. The cut played no part. Any operator who takes more than 10 s to type `init` met this.
Restarts before `init` counted too: a founder that was restarted to correct its flags was in a crash loop, and gave up its shards.

With a sleep of 11 s before `init`, the test failed in all 14 pairs of runs, with up to 32 shards at one server. With the fix, all 28 runs passed.

**Fix.** When a founder starts the cluster, it begins every server's history anew (`membership.clusterFounded`). The hold, the failure detector's excuse for a starting server and the count of restarts all read that one history.

The fix's tester read that a founder which hears late of the start would also forget that its peers had been up, and so misread its first healed cut. It now keeps that.

**Cost.** A founder that really fails to start keeps its seats for 10 s from `init`, as it did after a prompt one.

**Test.** `TestWhatCameBeforeInitCostsNoFounderASeat`. Without the fix, 40 copies are begun after a wait, and 107 after restarts. `TestARestartedHistoryKnowsAServerThatWasUp`.
