# A newcomer on a thin link was excused as copying, and failed calls

**Fixed,** as to the excuse. Failed calls. Found by the tester of clients.

**How it showed.** A server that is replacing another gets 1 Mbit/s for large packets, while small ones pass at once, as under fair queueing. In about one replacement of three, 1 to 20 of its Go clients' calls ran out their 5 s, beside a healthy neighbour.

**Cause.** A server that was copying shards in was never found sick (`Judge.overworked`), and the thin link kept it copying. Its clients stayed.

**Fix.** Copying excuses a late link only while that carries 0.5 MB/s of copies, which is half of what copying yields to. It still excuses late timers and a slow disk, so [a busy shard doesn't evict each server that it moves to](../sick-servers.md).
A limit in time was not built: it would have had to outlast every large move, and calls fail in seconds.

With a firewall that dropped large packets beyond 1 Mbit/s, six such newcomers were named after 10 to 26 s, at a median of 18. Before, five took 21 to 23 s, and one was not named.
They had no clients, and so probed only every 2 s. In two traces, the verdict came within 2 s of the first late probes.

**What is left.** The tester's runs with clients were not repeated. A few of their calls also failed where the server was found sick, which is not traced.

**Test.** `TestCopyingExcusesNoThinLinkForLong`.
