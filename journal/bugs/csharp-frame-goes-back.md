# On a game's thread, the C# client showed objects going backward

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** A game's awaits and callbacks share one thread, and wait there in line for the next frame. With `WatchPlace` and a get in each frame, a get gave 73 after the place had given 80.
More rarely, `GetPlaceAsync` gave an older state than a get had. The conformance driver awaits on the thread pool, and so saw neither.

**Cause.** A callback whose entry had been overtaken showed [the newest answer](../watching.md#one-record-for-every-call) instead, though older answers were still in line behind it.
And `GetPlaceAsync` reached its caller through more tasks than a get, which could pass it on the way.

**Fix.** A callback takes a newer state only if no other state of that name has been noted since the callback was queued. Otherwise it leaves the entry out, and the watch subscribes afresh.
Showing the entry as it was queued would be wrong for a game that polls its tasks, which has seen the newer answers by then.
`GetPlaceAsync` completes in the step of the loop that takes its state, as a get does.

**Cost.** A game that both watches a busy object and keeps reading it subscribes again after a long frame, and so gets fewer events: 56 where it had 86, in one run of the test.

**Test.** `TestACounterNeverFallsOnAGamesThread` in `test/conformance`. Without the fix it shows the first case dozens of times in a run, and the second only by luck.
