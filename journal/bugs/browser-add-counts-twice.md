# One `fetch` of an add counts twice when its server dies

**Open.** Wrong answer. Found by an outside tester.

**How it showed.** A page added through a TCP balancer while servers were killed. 1,375 acknowledged adds and 4 unknown ones made 1,392.

**Cause.** Chromium repeats even a POST if a reused connection closes before the answer. HTTP writes have no id, and servers keep browsers' connections alive. The resend was inferred from the counts.

**Known fix.** Give HTTP writes ids, or let no browser reuse a connection. With the latter, the test no longer shows the bug.

**Test.** `TestOneFetchOfAnAddCountsOnce`, which is expected to fail. It has a fake backend, and imitates the browser's resend.
