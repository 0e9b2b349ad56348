# A client with short deadlines stays in a cut-off region

**Open.** Failed calls. Found by a tester of fixes.

**How it showed.** A region of three servers was cut off. Go and TypeScript clients with deadlines of 300 or 500 ms failed every call for 57 s. Those with 700 ms or more got away in 6 to 12 s.

**Cause.** By reading, [the escape from a region](client-stays-in-cut-off-region.md) counts only failures that took over 500 ms. A server refuses a little before the caller's deadline, so none of these counts.

**What is left to try.** No fix has been tried. A client could count the time without a success instead. It must still stay at a server that refuses quickly because it is busy.

**Test.** `TestShortDeadlinesLeaveACutOffRegion` is expected to fail. It covers the Go client, against scripted servers.
