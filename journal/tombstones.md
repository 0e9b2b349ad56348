# Dropping tombstones

**The problem.** A delete is a write, and its value's space comes back at once. Its tombstone, about 100 bytes in
memory and on disk, must stay while any older version could turn up: on a member that missed the delete, or in a
message of any age. An application that names objects by session would otherwise grow for ever.

**Options.**

- *Keep them for a fixed time,* as most stores do. That puts a clock in the safety argument. Refused.
- *A floor: treat every absent object as deleted at time F.* A member that merely lags then reports a live object
  as deleted, at a tag above its real one. Wrong on paper.
- *A floor, and refuse old versions of absent objects.* It can't tell a ghost from a slow but honest first write,
  whose readers would then never finish. Wrong on paper.
- *Per-sender counters as a barrier.* Works, but adds a field to every message and state for every peer.
- **Use the chain as the barrier** (chosen; `reconfig/tombstones.go`). Every member syncs the tombstones; they then agree on
  a successor with the same members; then they drop the tombstones and ignore messages from before that successor.
  Messages already say which configuration their sender knew, so the hot path gains one comparison.

A shard does this when it has 64 tombstones, so a cluster of 2,048 shards keeps at most about 130,000 (13 MB a copy)
once it has caught up. It leaves those of the last 12 s, [for retries](retrying-writes.md#two-of-five-missing). A shard with a member down keeps them until that member is back or replaced.

**What the first draft missed,** found by working traces:

- A removed copy's config range grew with its knowledge, so it could pass a fence that was set without it. It now stops growing.
- A member may learn of a successor, send something, crash, forget the successor and only then sync the tombstones.
  So the tombstone GC counts only if its own ballot found nothing accepted.
- A query that outlives the whole tombstone GC hears "absent" from a peer, after casting its own vote with the older value.
  It now votes again when the view changes.

The simulator found one more: a warm-up cut short by a crash left a horizon on disk that the next copy didn't load.
It catches four planted bugs here (no fence, no floor, a majority instead of all, a newcomer without the horizon).

## Tombstone GC and newcomers

A newcomer that is warming must drop its copy when the view changes: it may have fetched a value whose tombstone has since gone, and no listing
would ever tell it. So tombstone GCs have to wait for it. At first a member held them off for 8 s after each *fetch* by a stranger. But fetches are
paced, and a newcomer's queue can hold 200 MB at 8 MB a second. In the simulator, with a fetch every 40 s and a delete every second, the shard never moved.

| option | |
| --- | --- |
| Keep the copy, and drop whatever the source no longer lists | Saves the copy, but adds a second way for a deleted value to return. Not built |
| Wait longer after a fetch | Only moves the limit, and a newcomer that has died holds tombstone GCs off for as long. Not built |
| **The newcomer says that it is warming,** every 2 s | Chosen. Three small messages for most moves, and it holds at any pace (`TestDeletesDoNotStarveASlowNewcomer`) |

A tombstone GC that is already under way still costs one fresh start. While a newcomer warms, the shard's tombstones pile up.

Two smaller things were fixed with it. A tombstone GC takes 2,048 tombstones and used to follow only a repair, about once a minute, so a shard with more
deletes than that fell behind for good; now a full batch is followed by the next, a second later. And a member whose message is fenced off is told of the view, where it used to wait for gossip.
That keeps up with [about 700 deletes a second in one shard](runs/outside-check.md#reading-the-protocol).

## A flood of deletes

That rate held only in a small shard. Each round also compares the whole shard with every member, a page for each round trip. So a backlog made rounds slower, until none
ended within its timeout. A round now takes **every** tombstone that is old enough, a page in each event, and pays for one comparison. Its timeout is for each step.
A shard that has a page of tombstones starts a round within 5 s, and doesn't wait for anti-entropy. The protocol's three steps are unchanged.

The index of a place had the same flaw: each page walked the whole place, and tombstones counted against its limit.

| option | verdict |
| --- | --- |
| Leave out the tombstones that a copy knows to be on a quorum | Its cost would not depend on tombstones at all. But an object that came and went while a watch changed copies would cause no notification. Not built |
| Send each member's changes since a cursor | Cheapest for a watch that goes on, but a new watcher and a listing still need the whole index, so there would be two kinds. Not built |
| **One page for each call, and a tombstone that a whole quorum has synced needs no read** | Chosen. The watch's own goroutine joins the pages, and checks less often while there are many tombstones |

A listing used to catch up with a majority over the whole shard, and then read every tombstone in its range. It is now a page of the same index, with reads only for
what is in doubt. Every shard now keeps its names sorted, which removed the second way of listing for small ones.

**What is left.** While a member is down and not replaced, nothing is collected. A new watcher or a listing of that place then takes a round trip for each 3,000 tombstones.
