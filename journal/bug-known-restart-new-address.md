# In a Kubernetes upgrade, one damaged disk leaves shards without a majority at the next restart

**Open.** Crash or hang. Found by the outside review.

**How it shows.** A server that restarts with a damaged disk and a new address is awaited for three minutes.

**Cause,** with lines as of `0160ef0`. `internal/core/node/membership.go:77` ends the wait only for another id at the same address. The chart's `minReadySeconds` doesn't wait for all copies, as `theseus restart --all` does.

**To try.** Have a server gossip the id of the disk that it set aside, and end the wait on that. A twin's id must not count. Also make the chart wait until no shard is short of a copy.  No fix has been attempted here yet.

**Test.** `TestADamagedDiskAtANewAddressFailsNoCallOfAnUpgrade`, which is expected to fail.
