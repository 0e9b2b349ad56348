# Pacing copies

[One scheduler](background.md) has since replaced `core/copyrate`. The deadlines are still those of this page.

**The problem.** A drain moves 1.5 GB in 30 s through machines that are already sending 140 MB/s for clients. The first
version copied at a fixed 100 MB/s, eight shards at a time. That was wrong both ways. With two servers a region, on machines
short of CPU, it missed 32 of 40 notices and lost majorities (journal/runs/sixty-servers.md): each shard is a listing, a few
fetches and a sync, all slow on a busy machine, so it never reached its rate. And given two minutes of notice, it would
have hurried for no reason.

## What we chose

Each server sets its own rate, for bytes in and out, four times a second (`core/copyrate`). It is the higher of two:

- **The polite rate** rises by 15% while it is what holds copying back, and falls by 30% when clients feel it: when 2% more
  of the operations coordinated here are slow than with no copying, or a write would queue behind 2 MB for the disk.
  Slow means over 1.25 times the round trip to a majority, plus 5 ms, which is the target itself.
- **The needed rate** is what is left to copy over the time left: 50% of `--notice` for a drain (20% in a region of up to three servers), 6 s for a repair.

The leaver knows what it holds. A newcomer counts the shards planned for it, takes them to be the size of those it has, and
assumes that the leaver's notice is the same as its own. So nothing was added to the wire, and either end can slow a copy.
More shards are copied at once than the first eight, since the rate and not the count is now the brake.

Shards one loss from losing their majority go first, then other repairs, drains, and balance.

## Not chosen

- **Sending the deadline to the newcomer.** Exact for fleets with mixed notices, but a change to gossip. Without it,
  such a fleet should give every server the shortest notice.
- **Pacing on the disk's queue alone.** On these machines the cost of copying was CPU in the network, which no queue of ours shows.
- **A second queue in the store for copies.** Backing off at 2 MB keeps a client's write behind a few milliseconds of them at most,
  until a deadline overrides it.

## Wrong guesses

- An overdue debt was first spread over a rolling 2 s. That decays like an exponential: a 20 s notice took 18.25 s in the
  unit test's model, where 13 s were planned. It is 1 s now.
- We expected the polite rate to do most of the work. On noisy machines it mostly sits at its floor, and the deadline sets the pace.
- **An empty newcomer thought that it owed nothing,** having no shard to take a size from, until its first sixteen were done. At full size drains took
  20 to 29 s and 3 of 10 were late. Assuming 16 MB a shard, they took 17 to 23 s and 1 of 10 was late.
- **Meeting the notice is not the goal; not depending on the leaver is.** With six servers, drains paced to end at 18 s overlapped each other and a death,
  kept 3 of 10 notices, and lost majorities. Better ordering alone didn't cure it. The same build, told that the notice was 10 s, kept 11 of 11 and lost nothing,
  at a p99 of 243 ms against 125 calm. So small regions hurry. The limit of three servers is a guess between two, which needs it, and five, which kept its one notice.
- A repair planned for 10 s ended 19 to 26 s after the death at full size: 5 to 6 s pass before it starts, and shards copied side by side all end late together.
  It is planned for 6 s now. The only runs since had other faults on top, so we can't say that this meets 20 s.

## What it gave

Replacing all 60 servers moved 110 GB with every drain done in 76 s of its 120, at 1.4 times the calm p99. We have no run of that at a fixed rate to compare.

## Half the notice

At full size every missed notice overlapped a death, with drains planned for 60 to 65% of it. A larger region now plans for half, and 32 shards
are on their way at once rather than 16, as each step of a copy is slow on a busy server.

Neither was the cure. Late drains and slow repairs were [a full TCP connection](spare-connections.md), whatever the pace allowed. Since that was fixed,
no notice has been missed on separate machines.

Is the hurry in a small region still needed? Six servers on one busy machine, three drains, one run each: planned for 6 s they took 14 to 16 s at a p99 of 185 ms, and planned for 15 s
they took 17 to 18 at 162. We kept the slack.

## When a whole region leaves

The worst 5 s of a big move was 965 ms, in the first seconds of a region's notice, and we took it for copying. But one server had 7,600 goroutines where the others had 1,700:
five times its share of clients. A leaver sent its clients away as soon as it knew of *any* live neighbour, which was the first newcomer to have joined.

It now keeps them, and names no new server to them, for a second and then until as many servers of its region are live as are leaving, for a third of its notice at most.
The next two runs' worst windows were 238 and 339 ms. Their leavers also knew their real notice, which the first run's didn't, so the gain is not all from this.

In that first run 6.5 GB were copied across regions, since a newcomer passed over a neighbour whose last answer had been slow. A warm-up now ignores that: 2.7 and 1.8 GB.
