# Scattered shards, or few replica sets

[Narrow placement](narrow-placement.md) later kept these groups, and reversed the preference for strangers.

**The problem.** With three copies, two deaths within a repair time take a shard's majority if the two share any
shard. Scattering 2,048 shards over 60 servers makes every pair in different regions do so. Few replica sets make that
rare, but leave a repair few servers to copy from and to.

**Built.** Scattered placement ranked servers by a hash of the shard (last in e0da137). Grouped placement moves runs of
neighbouring shards as one (38772c2, which removed the other). Both went through `go run ./internal/lab/placementstudy` (since removed; it runs at 417efe0):
the real planner, 400 to 3,000 replacements, one in four a death, moves finishing in any order. Copying is the busiest
source or destination's share of 1.55 GB at 50 MB/s. Exposure is the chance for two deaths, times the repair time
with 4 s added for noticing.

| 60 servers | sets | peers | 2 deaths lose a majority | shards lost then | 3 deaths | copying, s | exposure | fullest server |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| scattered | 1,638 | 37.5 | 64% | 5.5 | 89% | 4.0 | 5.1 | 1.09 |
| ranked by the other members | 1,200 | 34.7 | 59% | 5.9 | 88% | 5.0 | 5.3 | 1.09 |
| 256 groups | 256 | 25.5 | 43% | 8 | 81% | 5.2 | 3.9 | 1.17 |
| **128 groups** | 128 | 12.8 | 22% | 16 | 53% | 4.8 | 1.9 | 1.09 |
| 64 groups | 64 | 6.3 | 11% | 32 | 29% | 29 | 3.5 | 1.25 |
| 32 groups | 32 | 3.2 | 6% | 64 | 16% | 21 | 1.4 | 1.25 |
| **600 servers** | | | | | | | | |
| scattered | 2,047 | 19.9 | 3.2% | 1 | 9.9% | 3.9 | 0.25 | 1.07 |
| **1,024 groups** | 1,024 | 10.2 | 1.7% | 2 | 5.1% | 6.1 | 0.17 | 1.17 |

In the bold rows and the scattered ones, a drain moves 1.0 times a server's data, and a death 1.9 to 2.0 (out to several,
then back to the newcomer). Under 1% of moves change destination on the way.

On 60 real servers on one busy machine, with 23 MB each and 4,000 operations a second, one run of four kills each:

| | copies restored after a kill | connections a server | CPU an operation |
| --- | --- | --- | --- |
| scattered | 7.3 to 8.7 s | 113 | 3.7 ms |
| grouped | 6.9 to 8.2 s | 81 | 3.5 ms |

So little data shows that grouping adds no delay of its own, but not its cost in copying; only the model has that. The CPU
figures were mostly wake-ups at this light load, and their difference is within the noise.

**Chosen: at least five groups a server, and at least 128.** Losses become 2.7 times rarer and three times larger, for
0.8 s of repair. One event that needs an operator is the cost, whatever its size. Fewer groups break the 1.2 limit on balance,
and the 20 s limit on repair. The price is that 60 servers hold 96 or 112 shards rather than 102 each, so the fullest works
9% harder. Below about 30 servers nearly every pair shares something either way.

## Wrong guesses

- **Ranking by the other members** needs no notion of a group, and had 126 sets after four replacements. But each time a
  destination fills up, a set splits, and nothing joins it again: 613 after 100, and 1,200 after 1,000.
- **Groups alone** copied for 8.5 s, because a dead server usually had two groups on the same partner. Preferring servers
  that share nothing with the other members gave 7.1 s, and at 30 servers 19 s: an empty newcomer is a stranger to everyone,
  and took the whole repair. Repairs now avoid it, and it is filled afterwards from its own region.
- **Fewer peers would save CPU** by sharing system calls. Not visibly, since any server may still relay to any other in its region.

# What an idle server costs

One that did nothing used 7.7% of a core. A Go program with only a ticker costs 337 µs a tick on the same virtual machine,
so the number of wake-ups is all that matters. Most came from pinging each of 47 connections every second. Now:

- The mesh has no fixed tick: whatever waits asks for one. Idle peers are pinged every 15 s, on one lane.
- The node's ticker slows from 100 ms to 1 s when there has been no news for 3 s, and the comparing of directories to 8 s.
- Other periodic work shares wake-ups (`internal/tick`), and the sweep checks 16 neighbouring shards together.
- Views are gossiped to servers that share a shard. Using any open link kept every link open for ever.
- memberlist's timer can't be stopped, so it runs at 200 ms rather than 50, and passes news to 12 at once rather than 4.

Rarer pings slowed the agreement of clocks, which a test caught on a busy machine. A clock that has jumped now keeps them
frequent for 30 s.

# What a drain costs by the shard

We suspected replanning, rumours and the records saved for each view. The profile was flat, and its largest parts were system
calls and syncs: each shard needs several in a row, and only eight shards were under way. Up to 128 now are, while they prove
small. Six servers on two busy cores, 1,024 shards and 15 MB to drain, three drains each:

| | drain | CPU of the whole run |
| --- | --- | --- |
| eight at a time (847f359) | 9.8 to 10.8 s | 34 s |
| sixteen, with groups and the other savings of the time | 5.6 to 6.2 s | 22 s |
| up to 128 (161c2d8) | 3.6 to 5.2 s | 18 s |
