# A backup never finishes a large place that is being written

**Open.** Failed calls. Found by an outside tester.

**How it showed.** One object of 100 kB, in a place of 3 MB, was rewritten up to 20 times a second. A backup over 10 Mbit/s fetched 50 MB, and failed with "the place changed faster than it could be read".

**Cause.** After each page, `PlaceReader` replays every commit since the page before. Members keep only 2 MB of those, and a reader that falls further behind starts over.

**Known fix.** Have one member pin a revision until it has been read. This has not been tried.

**Test.** `TestAPlaceIsReadThoughItsWritesOutgrowItsHistory`, which is expected to fail. It runs a `PlaceReader` in the simulator, with smaller limits.
