# A large `MGET` of one place fails, where release 0.4 served it

**Open.** Failed calls. Found by a tester of Redis clients. The run on real servers has not been repeated since `50514f07`.

**How it shows.** On an idle cluster, 128 values of 64 KB were refused in 9 of 9 calls. `large-mget-loses-to-writers`: 20 such values, and 8 small ones that were written 20 times a second, failed after 5 s in 12 of 12.

**Cause.** By reading: values that fit no snapshot are fetched singly, and confirmed by a commit that any write fails (`resp/transaction.go`). Each is charged to the connection's 16 MiB twice: when it is pinned, and as the reply.

**Proposed fix.** A command that writes nothing never commits: it reads a snapshot in pages. Charge a value once, and fetch none for `EXISTS`.

**Test.** `TestAnMGetOfEightMegabytesOfAPlaceIsServed` is expected to fail. It has no writers.
