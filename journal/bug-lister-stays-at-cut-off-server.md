# A client that only lists never leaves a cut-off server

**Open.** Failed calls. Found by a tester of the clients.

**How it shows.** One server of six is cut off from its peers, and still answers pings. Every listing of its Go client fails at its deadline. By reading, TypeScript does the same.

**Cause.** Only reads and writes count when a client judges whether its server has stalled.

**A way to a fix.** Count listings too, with a longer allowance. It must not make a client give up a page that is only slow, and start it again with less time.

**Test.** `TestAClientThatOnlyListsLeavesACutOffServer` in `test/faults`, which is expected to fail.
