# The servers' side of logs, by a tester who wrote none of it

Real processes shared three cores of a busy machine, and each case ran once. The times show only that nothing hung. No answer was wrong, and no acknowledged entry was lost.

| case | what clients got |
| --- | --- |
| The outside check with banks and logs, five copies, seeds 21 to 23, a quarter of the load, at `28bd4a74`. One of its logs has a time to live | Every promise that it checks held, over 4,688 acknowledged appends and 805 unknown ones |
| The same in a home that survives a region, seeds 31 and 32, at `b9b18c42` | Held, over 4,355 and 366 |
| A log of 150,000 entries is trimmed, then deleted, beside a watcher, a follower and 30,000 expiring entries. A server is killed and restarted | Swept in 34 s. Both saw each of 121 commits, after 16 ms at the median. The slowest took 4.4 s, and one round of reads 9 s. Those two were **not traced** |
| 1,500 followers over HTTP that read nothing, at 1,000 places in a log of 90 MB | The server grew from 127 MB to 400 at most, and fell to 204. As they arrived, another follower's catch-up took 9.5 s, and later 0.3 |
| Nine tokens, each with one tight limit | Each followed 3,000 entries in order. The logs had as many entries as appends were acknowledged |
| Hidden records by name, and ten prefixes of them, with a narrow token, a wide one and an administrator's | No read beyond a token's prefixes, and no change to an existing record |
| Disks in their reserve | [Trims failed](../bugs/reserve-stops-trims.md). Fixed |
| A head, and an entry, damaged on every disk | [Two bugs](../bugs/unreadable-record-stops-log.md). Fixed |
| 150,000 small entries, and then another program leaves 36 MiB of each disk | **All three servers stopped** for lack of room, before any call. Probably the checkpoint that eager cleaning begins took the rest: nothing asked whether it fits. `TestACheckpointWaitsUntilItFits` stopped a store in just that way, and a checkpoint now waits for room. Until then the tail of the log is not cleaned. This run on real servers was not repeated |
