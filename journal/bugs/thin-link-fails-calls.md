# A newcomer on a thin link is excused as copying, and fails calls

**Open.** Failed calls. Found by the tester of clients.

**How it shows.** A server that is replacing another gets 1 Mbit/s for large packets, while small ones pass at once, as under fair queueing. In about one replacement of three, 1 to 20 of its Go clients' calls ran out their 5 s, beside a healthy neighbour. With one queue for all packets, none failed in five runs.

**Cause, by reading and from logs.** A server that is copying shards in is never found sick (`Judge.overworked`), and the thin link keeps it copying. Its clients stay, probably because their small calls are answered in time. A few calls also failed in runs where it was found sick, which is not traced.

**Not tried.** The excuse could end after some time, or above some lateness. But it is there so that [a busy shard doesn't evict each server that it moves to](../sick-servers.md), and a limit needs runs of large moves on short CPU to set it.

**Test.** `TestCopyingExcusesNoThinLinkForLong` is expected to fail. It shows only that the excuse has no end.
