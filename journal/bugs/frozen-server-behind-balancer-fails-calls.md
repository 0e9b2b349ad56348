# Behind a load balancer, one frozen server fails TypeScript calls

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** One of two servers behind a round-robin balancer froze. With 40 clients, 32 to 38 of about 3,200 calls failed, and 2 or 3 ownerships were lost. With direct routes, none failed.

**Cause.** The client races only distinct URLs. One name gets one attempt at a time, which waits 1 s, then 2 s, then 4 s, and a call has 5 s.

Go and C# had a second mistake: they took the balancer's address for the frozen server's, and tried it only after all the advised ones, which may be out of reach.

**Fix.** No client takes an address for a server, unless the advice says so. While such an address leaves its hello unanswered, it is dialled again beside it, for up to 4 s of a round. A client that came by one tries the stable name second, in its first round.

**Cost.** A dead address in the stable name gets more attempts while no server answers, at the usual stagger.

**Tests.** `TestAFrozenServerBehindABalancerFailsNoCall`, and "a balancer is dialled again beside a late hello" in `TestRules`, with a mutant for each client.
