# A server that froze in the middle of a pipeline went on with it, and undid later writes

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** A server was paused within a Redis pipeline of over 128 commands. The caller gave up, kept its connection, and wrote the same keys elsewhere. All 500 of those writes were undone.

**Cause.** [Stale input is refused](abandoned-large-write-undoes-later.md) by the socket's times alone. Those say nothing of commands that had been read. Bytes behind them passed for back-pressure, and the first late answers reset the times.

**Fix.** The process notices its own freezes of about a second (`hangup/freeze.go`). It then starts no write that it had read before, or that lay behind one, until the connection's input has run dry.
We had turned such a timer down because it wakes an idle server. This one shares the wake-ups of the others.

**A first try** only stopped excusing back-pressure, and the test's 257th write went through: the caller had by then been sent answers.

**Cost.** A bulk load that waits out a freeze gets *unavailable* for the rest of what it had sent.

**Test.** `TestAFreezeInALongPipelineStartsNoMoreOfItsWrites`.
