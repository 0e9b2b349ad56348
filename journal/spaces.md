# Spaces, and their catalogue

A cluster had one table of shards, fixed by `init`, with every shard spread over the regions. So every call crossed to another region, and a cluster could never get more shards.
A **space** is a further run of shards with names of its own, which can be placed by rules of its own. The invariant stays: a name's shard never changes.

## Where a name is qualified

Clients, frontends and watches key everything by name, so for them a name in a space is one string, which starts with the reserved prefix. Older servers refused that prefix, so no stored name collides.

| option | for | against |
| --- | --- | --- |
| Store the qualified name | The router stays as it is | The prefix also marks the records of updates, which listings, digests, expiry and rescue treat apart in about twenty places. Every name costs up to 75 bytes more, or loses them from its limit. `lost+found/` would need a space of its own |
| **The router takes the qualifier off** | A shard knows nothing of spaces' names | A name alone no longer gives a shard, so listings and indexes put the qualifier back, and rescue's calls name their shard |

Finding the shard of `{plaza-1234}/object-17` took 24–29 ns before. It takes 31–36 in the default space and 45–60 in another, with no allocation (three runs, on a shared machine).
A message about the default space is unchanged. One about another space has five more bytes, for the reason under [recovery](#recovery).

## Where the catalogue lives

| option | verdict |
| --- | --- |
| Last writer wins, as for the number of copies | No. That only steers a plan. Two spaces with one shard number would mix their data |
| Paxos among all servers, as in `init` | No. Servers come and go, so the acceptors' state would need a handover of its own |
| One object, read whenever a server starts | No. A home that is cut off couldn't restart a server |
| **One object to agree, and a copy on every disk** | Chosen. Compare-and-swap gives one sequence of versions, gossip spreads them, and a space that exists never needs the object |

The first plan made that object an internal one. Reading the code showed that an internal object whose tag arrives without its value is retired at once, which for the catalogue would be a delete.
So it has a reserved name, and is otherwise an ordinary object.

A server that has never heard of a space reads the object before it says that there is none. Asking a few peers would be quicker in an outage, but would prove nothing. So then the answer is *unavailable*.
Such calls share one read at a time, so a mistyped space costs the cluster one read for each round trip.

The catalogue is at most 1 MiB, and names each server once. 1,024 spaces with 64,512 shards of five copies on 5,000 servers fit.

## Founding

A founder makes an empty copy that has a vote. Doing that twice forgets writes, and never doing it leaves a shard short from birth.

- **Two founders may drain between being picked and hearing of it.** Only notice was given, yet the shard would have no majority. So a founder first pledges, on its disk, and its drain waits until it knows the next version.
  If the maker has died, its swap could still land at any time. So the founder swaps in a version that changes nothing, after 10 s, or 2 s if it is leaving.
- **A disk may go back to before the founding.** Its peers' gossip usually brings the space while the disk is still unproven, and the new copies then catch up like any others. But nothing makes sure that those peers have heard.
  Tokens of each start in the entry would show the rollback, but would also condemn an honest power cut during a creation. Instead a disk is proven only once it has read the object.
  It already needed a quorum of every shard for that, and its copies vote meanwhile.
- **A twin that its witness vouches for** founded its original's seat in the simulator. A proven disk that is named without a pledge now has amnesia in those shards.
  What is left: a machine that is cloned with its memory, passes for the original, and has the pledge too, can't be told from it. The simulator leaves that case out, as it does for a consent.

`spec/catalogue.pml` has 4.1 million states, and catches six planted bugs. It leaves out twins and recoveries.

## Recovery

A census needs equal catalogues, so it spreads the longest to every running server. The recovered object may be older or empty. A change starts from the merge of the object and the server's own copy, so no number is given out twice.

That fails only if every server that knew of a space was given up, and later comes back, which the runbook forbids. Two spaces then have one shard number, and a view of one would hand the other's shard to strangers.
So each space has a random id, which every message about its shards carries, and gossip's views count only between equal catalogues. The space that was made after the recovery wins.
The others' servers set their disks aside, and keep them until an operator moves them away.

## What the simulator found

Two seeds in eleven make spaces in the storm, with rivals, and strike founders just after their pledges. Of the first 8,000 seeds, 740 made a space in the storm, 270 closed a pledge, and 40 had an old disk learn of a space again.

- The twin above.
- The planner may return no first members when servers are sick. That entry was agreed, no server could decode it, and no space could ever be made again. A change is now decoded before it is proposed.
- A proposal that no member can read stays until its object is written again, and nobody could write this one. A repeated `space create` now does.

## What is left

- Damage to the object on every copy [is mended](dark-homes.md#a-damaged-catalogue).
- A space can't be removed, renamed or resized.
- 64 shards is the default by argument, not by measurement: it lets about twenty servers share a space evenly, and 1,000 such spaces fit the limit.
