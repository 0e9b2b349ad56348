# On half-full disks, one set-aside disk stops every put in the cluster for good

**Open.** Crash or hang. Found by the outside review.

**How it shows.** On half-full disks, one disk that is set aside stops every put.

**Cause,** with lines as of `0160ef0`. server/setaside.go:57 and :76 ignore the space that the folder takes. The backfill ignores fullness until the reserve (server/capacity.go:129), and one exhausted member refuses all its shards' puts (core/node/capacity.go:67).

**To try.** That gives up a last resort for `recover`. Better to free its segments gradually, and to stop a backfill before it blocks puts.  No fix has been attempted here yet.

**Test.** `TestASetAsideDiskStopsNoWrites`, which is expected to fail.
