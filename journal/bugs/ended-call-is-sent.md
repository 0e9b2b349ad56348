# A call that had ended was sent all the same

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** A TypeScript owner's put timed out behind a slow renewal. The client's later put of the object succeeded, and the first then replaced it, in 104 of 600 trials.
And adds that never left a disconnected client ended as unknown.

**Cause.** Wherever one request stood for several calls, it had a lifetime of its own. Reading all three clients for that gave four ways:

| where | what was sent late |
| --- | --- |
| an owner in TypeScript | a put that had timed out, with a time limit of 1 ms. In C#, two timers decided when the put and its request ended |
| an owner in Go | a cancelled put's value, if an earlier put waited for the same write. [The earlier fix](owner-cancelled-put-undoes-later.md) counted callers, but kept the last value |
| merged writes, in all three | the request, with an ended call's value or delta, when a server turned up or had refused it. It kept its turn, so it undid nothing, but each such call had to be called unknown |
| merged writes, in all three | the request of a group whose callers had all cancelled, until their last deadline |

**Fix.** One rule: once a call has ended, a request that carries it goes out again only to settle an attempt in doubt. Otherwise the other calls make a new request. So the client knows whether an ended call can still land, and says *unavailable* if not.
An owner in TypeScript or C# needs no more than one signal for the put and its requests, since its puts give up in the order in which they were made.

**What was rejected.** Merging anew as soon as a call leaves. A disconnected client's calls time out one by one, so that is quadratic in the queue. The group is now only marked, and is made anew when there is a connection to send it on.

**What it costs.** A merged write that has been cancelled may not land, where it used to.

**Tests.** In `TestRules`: "an owner's put that has timed out is not sent", "calls without a server are unavailable", and the three rules on groups. `TestAnOwnersCancelledPutIsNotSentForAnother`. `TestCancelledAddsAreReportedTruly` checks the outcomes on real servers.
