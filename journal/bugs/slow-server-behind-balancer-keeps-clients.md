# Behind a balancer, TypeScript clients stayed at a very slow server

**Fixed.** Slow calls. Found by a tester of the fixes, as a regression of [the fix for congested links](starved-clients-redial.md).

**How it showed.** Thirty clients had `route: () => null`, and one of two servers began to answer 1.2 s late. After 40 s, 13 were still there.

**Cause.** The rule for slow servers wanted a route to another server, so it never applied behind a balancer. Only the watchdog had moved such clients, and now that takes a late connection back.
In all three clients, a take-back also turned the rule off for 30 s, although it had cut the search short.

**Fix.** A TypeScript client with no routes searches by the stable name if its region has another server, and refuses the slow server's hello. A take-back turns the rule off for 10 s.
The tester's run then left none of 30 there. The last slow call began 13 s after the fault.

**Not chosen:** no pause after a take-back. The backlog of a 2 s dip takes 9 s to drain, and a whole crowd would search during it. This was not run.

**Cost.** In longer congestion, a client's one search comes 20 s sooner. The congested link's scene still failed none of 72,138 calls, and opened 1,704 connections, against 1,738.
If the balancer deals the slow server and its hello is quick, the client tries again only after 30 s.

**Tests.** In `TestRules`, "a slow server is left by the stable name" and "a slow server is left after a take-back".
