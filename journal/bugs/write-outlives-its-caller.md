# A write was started after its caller had hung up

**Fixed.** Wrong answer, though the promises allowed it. Found by a tester of the clients.

**How it showed.** An HTTP put to a frozen server timed out, and its caller put another value elsewhere. The server woke, found the first put in its socket, and overwrote the second, every time.
Redis did the same, as did native and WebSocket writes without `retry`. Our own clients' writes have tag ranges, and were safe.

**Cause.** The end of the stream comes behind the request, so a server that reads in order meets it too late.

**Options.** TCP doesn't tell a close from the close of one side.

| option | why not |
| --- | --- |
| net/http's request context | it is cancelled by a read that races with the handler, and only HTTP has it |
| refuse after any close | `printf 'SET a b\r\n' \| nc -N` works with Redis, and worked here |
| send a byte, and wait for the reset | it costs a round trip of unknown length, and Redis has no byte to spare |
| **the kernel's times** | chosen |

**Fix.** Before a write starts, `TCP_INFO` says whether the caller has closed, and how long after its last bytes. Over 20 ms means that it waited and gave up. If the server has sent something since, the bound is 250 ms and a round trip, for a delayed acknowledgement.
TLS closes with bytes of its own, which hide when the request came, so there the wait counts from the server's last bytes, less a round trip. The verdict is kept, since the first reply changes those times.

**What it costs.** One system call for each HTTP or Redis write, and for each read of a Redis connection. That wasn't measured. Over TLS, a caller that was idle, and then closes without awaiting its answer, may be refused.

**A first try** counted any close over TLS. It refused 96 of 100 HTTP/1.0 puts and 98 of 100 Redis commands that closed as they were sent, and 8,128 of a pipeline of 10,000, all of which `c008a149` had served.
With the wait counted as above, the same runs had no refusal. Asking also that the close be 20 ms old would serve idle callers, but not guard against a server that wakes just after the close.

**What is left.** A write that had begun, one whose caller keeps the connection, one that the network delivers together with its close, and servers on other systems than Linux.

**Test.** `TestAWriteIsNotStartedAfterItsCallerHasGivenUp`, for all four kinds of connection, with and without TLS. `TestACallerThatClosesAsItSendsIsServedOverTLS`.
