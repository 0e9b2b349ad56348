# Narrow placement

**The problem.** [Groups](placement.md) left each of 60 servers in 6.4 replica sets with three copies, and 10.7 with five. Once a stand-in restores a
vote in under two seconds, what remains is servers that die within those seconds, and only fewer sets make that rarer. Five copies would have lost a
majority every 330 days at a death every two minutes, against a target of three years.

**The model.** `go run ./internal/lab/placementstudy -designs` (since removed: it last changed in 5bf5d97, and runs at 417efe0) is a Monte Carlo model with importance sampling: it follows one replica set from a death
until the set is whole again. It agrees with the arithmetic in [sizing](../docs/sizing.md), and with an independent model that the plan for this work came from.
Deaths are independent, a swap takes 0.75 s, and copying runs at 60 MB/s.

| 60 servers, a death every 2 min | this model | the earlier one |
| --- | --- | --- |
| three copies, 128 sets, noticed in 5 s | 2.2 hours | 1.9 hours |
| + noticed in 1 s | 3.7 hours | 3.3 hours |
| + the vote restored first | 12 hours | 11 hours |
| + width 1, noticed in 0.5 s | 3.7 days | 3.8 days |
| five copies, 128 sets, noticed in 5 s | 12 days | 11 days |
| + the vote restored first | 35 days | 29 days |
| + noticed in 1 s | 1.0 years | 1 year |
| + width 2 | 5.8 years | 4.9 years |
| the same, if a swap takes 2 s | 1.8 years | 1.7 years |
| five copies, width 2, and nothing else | 8.1 days | 7.9 days |
| four copies, majorities | 1.2 hours | 57 minutes |

Ours is up to a quarter kinder, mostly because its random sets repeat some pairs, which the planner avoided. It has no rows for witnesses or for late drains.

## Designs that were not built

- **Larger groups,** two for each server. Then servers hold two groups or three, and the fullest has 1.5 times the least.
- **A table of seats** computed from the number of servers, to which servers are matched. It gives an exact width. But we found no table for five copies
  and unequal regions that changes little when one server is added, and churn changes the count all the time.

## What was built

Groups stay, so the result is never worse than before. Every choice of a server now prefers the one that shares most with the other members
(`placement/overlap.go`), where it used to prefer a stranger. A slow local search mends what churn leaves, and converts an existing cluster (`narrow.go`).
The scattering planner is last in 5283bfb. Commit 8fed740 has the width as a flag of the study, which is how the rows that lost were made.

The real planner, 60 servers, after 200 to 1,000 replacements of which one in four is a death. Width is by risk: the number of sets that would give as many
fatal pairs or triples. Copying is the busiest server's share at 50 MB/s.

| | width | peers | majority lost every | a drain moves | a death moves | copying after a death | fullest, at rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three copies, scattered | 6.4 | 12.8 | 11 hours | 1.00 | 1.93 | 4.8 s | 1.09 |
| **three, aiming at 3** | 3.7 | 7.4 | 19 hours | 1.03 | 2.04 | 4.9 s (9.9 from the nearest only) | 1.09 |
| three, aiming at 2 | 2.5 | 5.0 | 27 hours | 1.01 | 2.22 | 14.5 s from the nearest only | 1.09 |
| five copies, scattered | 12.0 | 36.8 | 330 days | 1.03 | 2.00 | 9.7 s | 1.03 |
| five, no set above half a server | 3.0 when new | 11.0 | | | | | 1.03 |
| **five, starting at 1 and mended above 2** | 1.9 | 6.5 | 5.3 years | 1.01 | 2.00 | 40 s | 1.12 |

On 15 real servers, with 155 MB each at three copies and 258 MB at five: 2,700 operations a second, a drain with 10 s of notice, and then a silent death. Three runs
each, alternately, on a very busy machine ([log](runs/narrow-placement.md)). The later commit also has retried writes and a shorter silence timeout, so
only the copying and the balance compare placements.

| | drain | copies complete after the death | fullest server | p99 of the worst 5 s |
| --- | --- | --- | --- | --- |
| three, scattered (5283bfb) | 4.0 to 4.5 s | 4.2 to 6.3 s | 1.02 to 1.04 | 124 to 126 ms |
| three, narrow (c89b565) | 3.9 to 4.3 s | 5.0 to 6.0 s | 1.05 | 147 to 150 ms |
| five, scattered | 5.2 to 7.0 s | 6.7 to 7.3 s | 1.02 to 1.05 | 147 to 171 ms |
| five, narrow | 5.1 to 5.8 s | 5.3 to 7.7 s | 1.05 | 108 to 177 ms |

So narrowing slowed neither drains nor copying at this size. The worst window with three copies is 20 ms higher, and we could not separate placement from the retried writes,
which now count as slow where they used to fail. [The runs at full size](runs/full-size-64e18f3.md) came later.

A real cluster of 15 with five copies, made by 4d7cf3e and upgraded under load, went from width 13.4 to 3.4 in two minutes, and no operation failed. Half-way through the upgrade it
also came through two drains, a death and two joins.

**Chosen: about three sets for three copies, and at most about two for five.** Three copies must be complete again as soon as before, since a second
death meanwhile leaves one. Three sets, with both survivors as sources, give as many sources as six sets did. Five copies have four left, so they take the narrowest placement,
and their backfill gets a drain's deadline rather than 6 s. Otherwise the one neighbour in the region would send at 400 MB/s.

[Later](balance.md) we found that the narrowest placement of five copies overloads one server in five, and widened it to cells of six.

**What it costs.** A lost majority takes more with it: a twelfth of the objects at worst with five copies on 60 servers, where it was a 128th. Doubling a cluster copies
up to a third of the data again afterwards. Converting a scattered cluster of 60 copies 23% of its data with three copies, and 83% with five, one group at a time, and ends at
widths of 3.8 and 2.4. Under twelve servers nothing is narrowed.

## Wrong guesses

- **Capping a set at half a server gives width 2.** With five copies the cap left the search no slope: 15 servers drifted to width 8. With no cap they stay at 2.
- **Searching to the optimum** made each death move 4.4 servers' worth of data, as other regions adapted to the stand-ins. The search now stops at a tolerated width, and
  waits while a region is being repaired.
- **A plan with no memory can undo itself for ever.** An exchange is two moves, and a move is many shards. We found several such loops by running random cluster shapes with moves that
  finish in any order (`TestThePlanComesToRestWhateverHappens`). The cure was to rehearse the follow-up with the very code that would plan it, to allow only one, and to narrow in one region at a time.
- **Choosing the best move for balance each time** took 1.2 s for one plan when 600 servers doubled. A plan now has a budget, and takes 9 ms.
- **Stand-ins chosen by a hash** of the group collided, and left one with 1.56 times its share. They are now dealt in turn, for 1.25.
- **Views were gossiped only among servers that share a shard.** Narrow sets can be closed cliques, so each server also has a few fixed peers around the ring of ids.

# Five copies that cost less

**Bytes.** The member that accepted a write sent it to every other member, so it crossed twice to a region with two. Now one of those forwards it (`register/fanout.go`).
On 15 local servers at 2,600 operations a second, one run each on a busy machine, bytes between regions fell from 1.49 times two copies to 1.13. With Driftline's mix at 4,400 a second they fell from 1.47 to 1.12. The median stayed 2 to 7 ms above the
floor in every region, for reads and writes, as before. Any 2/2/1 placement allows that floor: a region has either two votes and needs one from its nearest neighbour, or one vote and a neighbour with two.

**Notices.** A newcomer copied from the nearest member of its region, which with five copies is often not the leaver. Only the leaver knows the notice, so the other sent at its polite
rate. The newcomer now asks the leaver. We found this by reading, after one drain in seven had missed its notice at full size, and it was not enough: in [a whole run at that size](runs/full-size-64e18f3.md), which overloaded some servers, 6 drains of 40 missed theirs, and bytes between regions were 1.41 times two copies.

**Changing the number** is a last-writer-wins register that gossip carries, written as in ABD (`node/replication.go`). A Paxos instance would need a fixed set of acceptors, and the
register only steers the plan. Members are added and removed one at a time. The simulator showed that removing a live member of five while two others were dead stops the shard, so a removal
needs promises from a majority of those who stay. Going from three to five on 60 servers copies the data twice, and about three times more, slowly, to narrow the result.
