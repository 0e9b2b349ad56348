# A disk that went back to before its backfill still called itself a stand-in after it had caught up

**Fixed.** Failed calls. Found by a soak of the simulator.

**How it showed.** Two seeds of 70,000 failed at `3debda7f`. This entry is about 930021876, in which a configuration didn't mark a member whose disk said that it was a stand-in.
The other, 930047460, was [a mistake of the check](seed-calls-a-doomed-server.md).

**Cause.** The member had finished its backfill, and had had its mark removed. Its disk then went back to before the backfill. The catch-up gave it every value again, but left `StandsInFor` in its record.
So the others took it for a complete copy, while it refused to be one until it had made a second backfill: no newcomer could warm from it, and it ran no scan. No answer was at risk.

**Fix.** A catch-up that has pulled from a majority has done all that a backfill does, and ends it. The simulator's check is unchanged, and the seed passes with this change alone.

**Cost.** None. A stand-in that reboots now compares its copy once, and not twice.

**Test.** `TestACatchUpEndsABackfillThatTheDiskHasForgotten`. The test that replayed both seeds is gone, since any change to the core sends them another way.
