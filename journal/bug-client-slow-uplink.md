# On a slow uplink, a large put never succeeds, whatever its deadline

**Open.** Crash or hang. Found by the outside review.

**How it shows.** A put whose upload takes over about two seconds never succeeds.

**Cause,** with lines as of `0160ef0`. The watchdog's ping queues behind the value, and an upload doesn't count as progress (client/watchdog.go:113-120, watchdog.ts:114, Watchdog.cs:75). The tag range also assumes 2 MB/s (client/rules.go:36), and a server refuses what comes 2 s after it (`beginAttempt`, internal/core/node/retry.go).

**To try.** Have the server send a small frame every 100 ms while a request is half received, and exempt that time from the stall rule. Also size tag ranges by the measured upload rate. Longer ranges delay a retry after a real death.  No fix has been attempted here yet.

**Test.** `TestALargePutGetsThroughASlowUplink`, which is expected to fail.
