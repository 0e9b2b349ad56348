# A list of regions for each space

**The problem.** A shard in any three regions was in shape, and balance stays within a region. So a cluster that grew from three regions to eight gave the new five nothing.
One that was founded in eight dealt regions with no regard to distance, and its reads took 200 ms at p50. A home cures that for one region, but a lost home needs an operator: without a clock, nobody can take over from a majority that may be only cut off.

**What was chosen.** A space lists its regions, and the list is one more term in the cost of a seat (`placement/listed.go`). Quorums are still majorities, so the safety argument is unchanged, and a lost region stops nothing.

## The cost of a seat

| option | with `a,b,c`, and `c` dark | |
| --- | --- | --- |
| a ban on other regions | the third copy is never made again | lost |
| a large constant for a region that is not listed | it goes beside `a` or `b`, whose loss would then stop the shard | lost |
| a small constant | right for three copies, but five leave the list at once, rather than go 2+2+1 | lost |
| **a quota for each listed region; beyond it, other regions come first** | it goes to `d`, and a second region can be lost | chosen |

These were weighed on paper. The second is a planted bug, which the simulator catches.

A dark region used to be waited for 15 minutes, since the only places for its copies made the shard depend on one region. A spare region has no such price, so a listed space waits only the minute that any cut gets.
The cost is that a cut of over a minute copies a third of the space out, and back.

## Where the list is kept

`423a2fdf` refuses a catalogue with one byte that it doesn't know, and could then learn of no space and prove no disk.

- **A second format** would have had to be refused while any old server might run, and one that was down can't be asked.
- **Chosen: the field of the far region,** which a space without a home never used. The old release stores, merges and passes it on untouched.
- **The default space's list** is beside the number of copies, with a version of its own. With one version for both, an old server's `replicas 5` would have outranked the list, and erased it.

Keeping the list is not enough. A newcomer makes its own move, so an old and a new server that pick different heirs for a drain each wait for the other. With five copies they would also undo each other's moves for ever.
So servers gossip that they know of lists, and while one doesn't, every plan sets the lists aside. New servers then make no move for the sake of shape. Old ones in other regions may still spread five copies out, once; those come back after the upgrade.
In a trial with three old servers of ten, they did both. Nothing moved in between, though an old server's `status` kept saying that a shard was due to, and a drain took 3.6 s.

## Without a list

Distances can't be an input of the plan, as every server measures its own. So they are measured once, when the space is made, and the result is an ordinary list.
Gossip had no room for them, and would have carried every wobble. The server that makes the space asks two servers of each region.

It picks the three with the least mean of a relay's trip to a copy and that copy's to the next. Where no three are clearly better it lists none, since a list leaves the other regions' disks idle.
Existing spaces are left alone: an upgrade should move no data. `status` names the regions that hold nothing.

## Measured

Twelve processes on three shared cores, in the six regions of `fleet.json`, with 400 calls a second from the five that survive. Region `a` of `a,b,c` was killed and wiped. One run:

| | |
| --- | --- |
| calls that failed, of 34,822; writes lost | 0; 0 |
| until three copies in three regions, with no command | 66 s |

The same regions with the default space alone, calm, at 600 calls a second for 15 s, and no list given. One run each:

| ms | `423a2fdf` | with the list that it chose, `a,c,d` |
| --- | --- | --- |
| p50; p99 | 113; 242 | 74; 172 |
| p99 in `a`, `b`, `c`, `d`, `e` and `f` | 189; 206; 225; 244; 232; 237 | 77; 101; 33; 33; 129; 173 |

**What a new list costs.** In the planner's model, `a,b,c` to `c,d,e` made the fewest moves between regions: 512 for 256 shards of three copies. Narrowing then added 136, one group at a time, and with five copies about 440 to 854.
The first newcomer of each shard is picked before the second is known, so the replica sets start wide.

Seeds were also run once with four regions, lists, hosts and slow plans forced on: 3,000 usual ones, and 1,000 that lose majorities and recover. None failed.

**Left.** A dark region's copies go to the emptiest spare regions, and not to the nearest. A list that is longer than the number of copies is not rebalanced when it grows.
