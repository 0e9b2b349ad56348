# Servers that fill up

**The problem.** At `4d7cf3e` a store that reached its reserve stopped its server, and refused to start again. One ordinary token filled disks of 800 MB
with 357 writes, and then nobody could delete them. Names had no bound at all, and `status` didn't count them.

## Who refuses

The server that is full is often not the one that coordinates. The options were weighed by reasoning, and only the last was built.

| option | |
| --- | --- |
| The client's server | It has no copy, so it can't tell growth from an overwrite. |
| A full member declines offers | An offer visits only the nearest member. The third copy is sent the value after the write has been acknowledged. |
| A full member drops values, and the rest carry on | The shard then has two copies while it claims three. It is kept as the last defence only. |
| **Each server gossips what it is short of, and the coordinator refuses before it starts** | Chosen. The register protocol is untouched, and the refusal is a true "not applied". Ceph's full flags work much the same way. |

The cost is gossip's delay, a fraction of a second. A margin of an eighth of the disk absorbs the writes that start meanwhile. If even the store's reserve is
reached, the member drops the values that peers send it, which is as safe as any lost message.

That margin was once too small. On a starved machine a disk of 192 MB went on taking values for 0.76 s after it had called itself full, and deleting a quarter of the
objects then made no room. The failure didn't recur in 15 runs, so the cause is read from its logs. A server that gets fuller now starts a round of gossip at once, where
it used to wait up to 200 ms. Values that are already queued for a lagging member are still not counted.

One full member stops its shards from growing, even if the other two have room. So a full server hands shards to a neighbour that has room, one group at a time.
It stops at *nearly full*, where it is given nothing back. A nearly full server is still the last resort for a missing copy, since a copy matters more than growth.

## Deletes must free something

- **Disk.** Pebble rewrites a file of values only when 40% of all values are garbage, so deleting a quarter of the data would free nothing. Our first guess was 5% once nearly full.
  With 552 MiB on disks of 800, deleting a quarter then made room for less than half as much, and the test failed. It is now 10% when nearly full, and 1% when full.
- **Names.** A delete leaves a tombstone, which has the same name. A shard collected them only from 64 up, and with 2,048 shards of long names that could be most of the budget.
  While a member is short of names, one tombstone is enough, and the rotation runs six times as fast.
- **A delete of an absent name adds one.** We thought of reading first, and answering "deleted" for an absent object. But another attempt at the same delete could
  still land after that answer. So such deletes go on as usual up to 125%, and are refused beyond it.

The store's logs took over a quarter of the room on so small a disk while it was busy. They are freed once it is nearly full. So the first refusals can pass by themselves.

## The budget for names

A name is in two tables, the store's and the node's, and is charged 192 bytes and twice its length. The value cache held names too without counting them, and now counts them.
The default of 384 MB refused the 180,000th name of 1 KB, with the process at 1.36 GB, caches and garbage included. That is no lower than the 1.4 GB that was
first seen at 250,000 names, but it is now where growth ends, within the 2 GB that a server is given.

## A token's rate of new names

Only the coordinator knows whether a name is new. It could report that in its reply, and be told in the request whether the token may create one. That needs new fields
on the write path, and wouldn't hold against an older coordinator. Instead the client's server reads the name first, and remembers the subject's last few thousand names.
A first write then costs a second round trip, so the limit is off unless a token asks for it.

## Left open

- There is no quota, so one token can still deny growth to everyone.
- Placement balances counts of shards, not bytes. A server so small that one group takes it from under 80% to full takes that group and sheds it again, [at most once an hour](bugs/small-server-sheds-in-circles.md).
- The simulator has no full servers. The real ones are tested on small file systems, in `test/security`.

## The order of the reserve

We had sorted messages into those that free room and those that don't, and [that was wrong](bugs/deletes-kill-full-servers.md): a delete, the retirement of a record and the cleaner all take room first. So each kind now stops while those that must follow it can go on.
The spare room is what a new checkpoint would leave above the 24 MiB at which the store stops.

| work | needs to leave spare |
| --- | --- |
| a record with a new name, or a catch-up's value | 5 MiB |
| any other promise or proposal, as for a retirement | 4 MiB |
| the cleaner's moves | 2 MiB |
| a checkpoint | nothing. If it frees segments, it may borrow 16 of the 24 MiB until the old copies go |

The first version of this order still wedged one server of three. It had left out that a checkpoint keeps what it grows by, that a full member copies its peers' tombstones, and that no tombstone is collected while a member drops their records.

That order is the last defence. Before it, updates that add names are paced from the moment that a disk is full, so that their records fit in half of its margin.

| option that was not built | why |
| --- | --- |
| Refuse such updates while a disk is exhausted | A space with transactions has no other deletes, so it could never be emptied |
| Refuse them while too many records are live | Deletes would run in bursts, and fail for half a minute between those |
| Pace them at the coordinator | They would hold admission permits, be hedged, and make their coordinator seem sick |
