# A client strands its calls at a cut-off server that it has just left

**Open.** Failed calls. Found by the outside review.

**How it shows.** A routing client's calls fail at a server that is cut off from its peers.

**Cause,** with lines as of `0160ef0`. When the shard map drops a server, its connection is retired (client/link.go:52). A retired connection is never judged stalled (client/watchdog.go:127), and pings are still answered. The server also welcomes clients back, as its advice ignores `CutOff` (internal/frontend/native/advice.go:58). By reading, TypeScript has the same test (connection.ts:170).

**To try.** Watch retired connections too, and advise a move when cut off. The client's half alone left 0 and 1 failures.  No fix has been attempted here yet.

**Test.** `TestAServerThatIsCutOffFromItsPeersFailsNoCall`, which is expected to fail.
