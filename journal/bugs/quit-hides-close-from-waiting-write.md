# A last `QUIT` hid the close from a write that was waiting

**Fixed.** Lost data. Found by a tester of fixes.

**How it showed.** A Redis caller waited 2 s for a small write, sent `QUIT` or `PING`, and closed at once. The write began afterwards, and undid a later one: 15 times of 15.
It was a `SET` at a frozen server, or a `GETSET` or a `SET` behind a `GET` at one that was cut off.

**Cause.** A close was dated by the newest bytes. [The fix for a long `DEL`](quit-hides-close-from-long-del.md) needs the server to look at the socket during the wait, and in these cases it doesn't.
Nor did stale input count on a closed connection, which was taken to have closed as it sent.

**Fix.** It has two parts.

- A Redis session knows when it read its oldest unanswered command. A close counts if the caller's last bytes came 250 ms after both that and the server's last bytes, unless answers were waiting for the caller to read.
- After a freeze, a close no longer excuses stale input that came in several segments, since the kernel dates only the newest. That holds for HTTP too.

**Rejected.** To refuse all stale input would fail a small request that came with its close, which can be dated.
To date the wait by any bytes that were read would refuse slow uploads, and callers that idle after a TLS handshake.

**Cost.** Two more kinds of caller that close their side get *unavailable*. One sent several segments to a server that was frozen for a second. The other went on sending while a command had no answer for 250 ms.
A slow link can do that to a caller that never paused: at 1 Mbit/s, a `DEL` of 1,000 keys and a `SET` of 50 KB, sent at once with a close, were refused ten times of ten.

**What is left.** By reading, last words still hide a close if the server froze for under a second, before it had read the write. So does a further HTTP request, pipelined behind a write that waits at a running server.
These belong to [the open bug](unanswered-write-undoes-later.md).

**Tests.** `TestLastWordsHideNoCloseFromAFrozenServer` and `TestLastWordsHideNoCloseFromAQueuedWrite`.
