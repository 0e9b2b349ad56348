# An orderly restart threw away the answers to Redis commands that it had applied

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** A client with a busy pipeline got 404 answers for 420 `INCR`s that took effect. A library that sends again would have counted the rest twice.

**Cause.** The server closed with input unread. That resets the connection, and the kernel drops the replies that are still queued.

**Fix.** When the server stops, or a token lapses, the session sends its last replies and then discards input for up to a second. So a stop can take a second longer.
A client that needs longer than that to take its replies, and goes on sending, can still lose some.

**Test.** `TestARestartAnswersEveryRedisCommandThatItApplied`.
