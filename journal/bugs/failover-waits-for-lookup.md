# A client waits for a lookup before it tries the servers that it knows

**Fixed.** Failed calls. Found by a tester of fixes.

**How it showed.** A client came in by an address that its server doesn't advertise. That machine, which also served the list of servers, went dark. About 12 of 200 TypeScript gets failed after 5 s, and a Go get took 3.4 s.

**Cause.** Since [the fix for balancers](frozen-server-behind-balancer-fails-calls.md), such a client looks the stable name up in its first round. It dialled nobody until the lookup ended. So did a client that was leaving a region.

**Fix.** In all three clients, those two lookups get 200 ms, and then the known servers are tried without them. If none answers, the next lookup has its whole time.

**Cost.** A dark stable name adds 200 ms to such a move. A client that reaches only a balancer, and whose lookup takes longer than that, needs a second round. Feeding a late lookup into the running race would avoid both. That larger change was not tried.

**Test.** "a lookup that hangs holds up no failover" in `TestRules`, with a mutant for each client. "a lookup that hangs holds up no escape" covers leaving a region, but would not notice TypeScript's wait of 5 s.
