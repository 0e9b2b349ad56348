# With 65,536 shards, a status could be too large to send

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** By arithmetic. A list of every shard takes 382 kB of JSON, and a frame holds 1.11 MB. Three such lists don't fit, and nor does the number of each recovered shard, which stays for good. `status`, and the commands that begin with it, would fail when most needed.

**Cause.** The status names shards one by one.

**Fix.** A status of over 1 MiB is sent with differences in place of shard numbers, and compressed (`frame/status.go`). To cut the lists short would falsify counts, and the verdict on a disk.

**Cost.** None for a status that fits, which is JSON as before. An older client can't read the other kind.

**Test.** `TestTheStatusOfTheLargestClusterFitsInAFrame`. No real cluster of that size was run.
