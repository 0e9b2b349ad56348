# A starved server left writes unknown, beside a healthy majority

**Fixed.** Failed calls. Found by `sick.json`, where 12 writes ended as unknown in one run of three.

**How it showed.** The writes were due 1 to 2 s after a server was cut to 5% of its CPU. With that onset alone, 14,000 calls a second on six cores, and a log of each slow call's attempts,
three runs had a write of 4.8 s or more each, and two of them failed some.

**Two causes.** A starved server is seconds behind, but it is never silent.

- *At its own clients.* Slow answers and pings lengthened their tag ranges to between 2.6 and 3.6 s. A write was refused after 2 s, and was sent there again with such a range. Its client then moved, but had to wait the range out, which took it past its 5 s.
- *At other coordinators.* A write's offer had gone to the starved member, and its guess was too low. Only a verdict or a retry could end it. The coordinator gave up only on a member that had said nothing about the object,
  and this one was still answering old messages. So it waited 4.4 s, though the member had been voted out meanwhile. Other operations had no tokens left for a hedge.

**Fix.** In all three clients, a range grows only to half of the time that the call has left. An overdue offer is given up if its member is sick or has left the view, and a hedge around a sick member is free.
An overloaded cluster has no sick member, so neither feeds an overload. Six more runs then failed no call, but **the margin is thin:** the slowest calls of the starved server's own clients took 2.7 to 4.4 s of their 5.
Other servers' took 2.2 to 2.7 s, waiting for it as their coordinator, so a relay now retries those once.

**Tests.** `TestATagRangeLeavesTimeForARetry`, for Go alone, and `TestAnAttemptGivesUpAnOfferToAMemberThatIsSickOrHasLeft`.

The runs were of the work in `f371c098`, and have not been repeated. [The clients' half](tag-range-outlasts-call.md) has an entry too.
