# Behind a load balancer, one frozen server fails TypeScript calls

**Open.** Failed calls. Found by an outside tester.

**How it showed.** One of two servers behind a round-robin balancer froze. With 40 clients, 32 to 38 of about 3,200 calls failed, and 2 or 3 ownerships were lost. With direct routes, none failed.

**Cause.** The client races only distinct URLs. One name gets one attempt at a time, which waits 1 s, then 2 s, then 4 s, and a call has 5 s.

**Known fix.** While a hello is overdue, dial the name again beside it. A trial that raced a lone name against itself ended the bug. The Go and C# clients were not tried.

**Test.** `TestAFrozenServerBehindABalancerFailsNoCall`, which is expected to fail. A fake balancer leaves a new client's first three connections unanswered.
