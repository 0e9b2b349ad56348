# One `fetch` of an add counts twice when its server dies

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A page added through a TCP balancer while servers were killed. 1,375 acknowledged adds and 4 unknown ones made 1,392.

**Cause.** Chromium repeats even a POST if a reused connection closes before the answer. HTTP writes have no id, and servers keep browsers' connections alive. The resend was inferred from the counts.

**Fix.** A server closes a browser's connection after each answer, so none is reused.

| other option | why not |
| --- | --- |
| Refuse a browser's write that has no id | Every page that follows the guide would break |
| Redirect the write to a URL with an id | Two more round trips, with the preflight, and every write would have to be run as a retry |
| Close only after writes | A write may reuse the connection of a read |

**Cost.** Each `fetch` makes a new connection, with its handshake. The TypeScript client's WebSocket is not affected.

**What is left.** From our memory of its source, Chromium also resends on a connection that it opened ahead of need. A server can't tell those. A proxy that keeps connections of its own must not resend either.

That [was so](preconnected-add-counts-twice.md), and the redirect has replaced this fix and its test.
