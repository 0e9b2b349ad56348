# After a headset changes networks, many of its watches are silent for 15 minutes

**Open.** Crash or hang. Found by the outside review.

**How it shows.** After a client changes networks, watches beyond half its limit are silent for 15 minutes.

**Cause,** with lines as of `0160ef0`. A vanished client's session lasts until the kernel stops retransmitting. `cutOffIfStuck` (internal/frontend/native/input.go:115) doesn't see bytes that the socket has taken. The session keeps its share of the subject's limit (internal/auth/watches.go:18), and client/feed.go:55 hides the refusal.

**To try.** It also covers peers' connections, which share that listener. Better, let a hello end an earlier session with the same subject and key.  No fix has been attempted here yet.

**Test.** `TestWatchesSurviveAChangeOfNetwork`, which is expected to fail.
