# A large pipeline from a blocking Redis client hung, and was then half applied

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A client wrote 200 `GETSET`s of 100 kB before it read any reply, as redis-py does. It hung for 20 s and was cut off, with 44 of them applied.

**Cause.** The server read nothing while it couldn't write its replies. Once the sockets' buffers were full in both directions, each side waited for the other.

**Fix.** While a write has been blocked for 50 ms, the server goes on reading into a backlog (`resp/backlog.go`). It keeps requests and not replies, since a short `GET` may have a reply of a megabyte.

**Cost.** Up to 128 MiB more on each server. Some limit must remain, as no server can hold any pipeline: it is now 64 MiB of commands for a connection, and four times its `bytes` for a subject.
The client must also get to its first read within 20 s of the write that blocked. The guide says so.

**Test.** `TestAPipelineThatIsWrittenBeforeItIsReadEnds` in `test/faults`, and `TestABacklogKeepsItsOrderAndItsBound`.
