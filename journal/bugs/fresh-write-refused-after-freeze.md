# A server that woke refused a Redis write that had only just come

**Fixed.** Failed calls. Found by CI.

**How it showed.** Once, in `TestAServerThatWakesRefusesNoCallAndDatesNoneEarly`. A `SET` had waited 0.1 s at a frozen server, and was refused as having waited too long.

**Cause,** by reading. The kernel dates only the newest segment, so after a freeze input counts as fresh only if it is one segment. The count of those already read was taken when a read found the socket empty. The test freezes the server as soon as a `PING` is answered, which can be before that read.

**Fix.** The count is also taken after any read that leaves the socket empty.

**Cost.** Two more system calls for such a read.

**Test.** `TestALoneRequestIsDatedThoughTheSocketWasNotFoundEmpty`.
