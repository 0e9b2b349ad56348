# A large write whose caller had hung up undid that caller's later one

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** A Redis or HTTP caller sent 200 kB to a paused server, closed after 0.6 s, and wrote again elsewhere. The server woke, and applied the first write.

**Cause.** [The earlier fix](write-outlives-its-caller.md) took an open connection for a waiting caller. But a close queues behind the bytes that a full buffer holds back, and then arrives with them.

**Fix.** Before each read, a connection asks the kernel how long its input has lain there (`hangup.Input`). If the caller has heard nothing for 100 ms meanwhile:

- With 16 KiB or more unread, by a reader that had kept up, any close that follows means that the caller gave up. Redis first reads ahead until the input runs dry, for 2 s at most, so that a long pipeline can't hide one.
- A close over 20 ms after the last bytes counts. Before, it took 250 ms if the request had closely followed a reply.
- After a second, the write is refused even with no close, since a pool or a proxy may keep the connection.

| option | why not |
| --- | --- |
| a timer that notices the server's pauses | it would wake an idle server ten times a second, and can't tell which bytes lay through one |
| refuse whenever a buffer was full | every hiccup would fail a bulk load |
| ask the kernel only as the write starts | reading has let newer bytes in by then, which reset its times |

We gave up 72 writes at a paused server, after 0.15 to 0.45 s: small, large and pipelined, on old and new connections. Before, 36 undid a later write, and now none does.
The tester had also seen a small put do so, once in five tries. Our 24 small ones never did, on either build. It may have begun before its server stopped.

**A first try** had two faults, which a tester of the change found. It stopped reading ahead at under 16 KiB a round, and then forgot its doubt, so a link of 10 Mbit/s hid the close again.
And it took the server's own back-pressure for a stall, and refused up to 185 of 12,000 writes in bulk loads. `TestACloseCountsThoughASlowLinkBringsItLate` and `TestBackPressureRaisesNoDoubt` cover those.

**What is left.** A pipeline whose rest takes over 2 s to arrive, or finds no room. [A write that had begun, or whose caller gives up unseen within a second](unanswered-write-undoes-later.md). The native frontend applies only the rules about closes, and doesn't read ahead. Our own clients' writes have tag ranges, and need neither.

**Cost.** A caller that waits out a freeze of over a second gets *unavailable*, and must send its write again. So does one that closes its side right behind a large write, if the server stalls for 100 ms just then. A read after 20 ms of quiet takes one more system call.

**Test.** `TestAWriteIsNotStartedIfItsCallerMayHaveGivenUpUnseen`.
