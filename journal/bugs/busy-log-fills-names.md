# A log that kept 1,000 entries filled its servers with tombstones

**Fixed.** Failed calls. Found by a tester of overloads.

**How it showed.** One log took 8,000 appends a second, across regions. With `--names-mb 176`, the servers refused new names in every space after a minute. The same appends in 16 logs levelled off.

**Cause.** A shard runs one round of [tombstone GC](../tombstones.md) at a time, and each was longer than the last. Three things set its pace, and none followed the backlog:

- It sent one page of tombstones in each round trip to the furthest member.
- Its comparison listed the whole shard, since the writes under way were more than a copy's [recent names](../large-shards.md).
- It found and dropped tombstones as routine work, which on a busy server gets the least rate.

**Fix.** A shard with many tombstones sends up to eight pages at once. Recent names go back 0.4 s, and not only two generations. And such a round has a deadline, so it takes its time from the writers.

| build, one run each | tombstones at one server |
| --- | --- |
| the first two changes | rounds ended at about 31, 52 and 82 s; full at 105 s, with 462,000 |
| all three | level between 140,000 and 210,000 for two minutes |
| all three, beside other load that left it short of CPU | 350,000 at most, and some appends timed out |

**A wrong guess:** that round trips were the whole cause. We did not measure the first two changes apart.

**Cost.** A flood of deletes in one shard takes more CPU from clients while it is collected. Nothing is collected while a member is down, as before, and appends are not slowed then.

**Tests.** `TestAFloodOfTombstonesTakesFewRoundTripsAndHasADeadline`, `TestAFloodOfTombstonesDoesNotWaitForSpareTime`, `TestAPullOfAVeryBusyShardListsOnlyItsChanges`.
