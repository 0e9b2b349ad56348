# With a lead, a cold start stepped to the time that a lone survivor had saved

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock led the wall clocks by an hour. One server outlived the others by 25 s. The other two resumed from their saved time and granted a lock of 20 s.
Then all three started together, and the lock had a second holder after 0.5 s.

**Cause.** A cold start takes the latest saved time. The survivor had gone on saving a time that the others never reached.

**Fix.** A server saves the time only while it has links to a majority of some shard. Without one it can have dated nothing, though [its sweeps](survivor-sweep-horizon.md) were another bug.
It learns of a *silent* death only when a ping goes unanswered, which on an idle link takes up to 20 s. [Lines of time](../clocks.md#lines-of-time) cover that.

**Cost.** With a lead, the time that a server spent alone is not counted, so objects go that much later. A quiet server of a large cluster may have too few links to save; a cold start takes the latest of all.

**Test.** `TestAColdStartDoesNotStepToALoneSurvivorsTime`.
