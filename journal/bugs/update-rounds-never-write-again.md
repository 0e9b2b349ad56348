# After a short outage, a busy client's updates of one object all failed for good

**Fixed.** Failed calls, without end. Found by a tester of the clients.

**How it showed.** After 7 s with no quorum, a steady stream of `Update`s with 5 s each never succeeded again, in Go and in TypeScript. C# had the same rule.

**Cause.** The backlog had calls of every age. While a round ran its functions, the oldest ran out of time. No put may carry the value of a call that has ended, so the round began again, by when another was about to end.

**Fix.** After such a round, the next fails as unavailable the calls that have less time left than twice what the functions took, before it runs any. The margin doubles with each further spoilt round, which also ends a stream of calls that are cancelled and have no deadline. It is zero again once a round leaves no call over.

| not chosen | |
| --- | --- |
| a fixed margin of 250 ms, as in the tester's trial | It fails every call with a short limit, and is too little for slow functions |
| send the put anyway, and call the ended one unknown | That put could land after the caller's next write, if that is a delete |
| smaller rounds | They would serve only the calls that are about to end, and the backlog would never drain |
| serve the newest calls first | Updates would leave their order |

**Cost.** In a backlog, some calls fail a little before their deadlines. Otherwise none.

**Test.** "updates recover from a backlog" in `TestRules`, with a mutant for each client.
