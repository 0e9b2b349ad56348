# After an outage, a steady stream of updates failed for good

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** A client made a conditional put every 250 ms. After 7 s without a quorum, every later one ended as unknown.

**Cause.** Each write got its turn with 250 ms left. It spent most of that on withdrawing the one before, and so ended as unknown too.

**Fix.** In all three clients, a write that would have to settle an unknown one is unavailable at once, if it has waited for half of its time and has calls behind it. To refuse every write with little time left would also fail calls in a healthy burst.

**Cost.** After an unknown write, the older half of a backlog fails, though some of it might have succeeded.

**Test.** The rule "a backlog behind an unknown write drains".
