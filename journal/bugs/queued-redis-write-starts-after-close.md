# A pipelined write was started after its caller had closed the connection

**Fixed.** Lost data. Found by a tester of the Redis frontend.

**How it showed.** Callers sent `GET k`, `SET k old` to a server that was cut off, gave up after a second, closed, and wrote elsewhere. After the heal, all 60 keys read "old".

**Cause.** [The signs of such a close](write-outlives-its-caller.md) are the kernel's times, which the next answer changes. The session looked for them only when bytes came, and before a write. The `GET`'s answer came in between. A pipelined HTTP put fared the same.

**Fix.** Both frontends look before every answer, and remember. A server also notes when it sees a caller waiting with its side open. If only the close follows, that caller has given up, even in the middle of a pipeline whose answers are flowing.

**Cost.** Two more system calls for each answer, and one for each write. That wasn't measured. A script that sends a long pipeline, sleeps, and then closes its side has its remaining writes refused.

**Test.** `TestAQueuedWriteIsNotStartedAfterItsCallerHasClosed` and `TestACloseCountsThoughAnswersAreFlowing`.
