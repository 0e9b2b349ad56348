# A quota for a player's part of a place

**The problem.** One player, within the advised limits, filled a room with drawings in 25 s. Everybody's watch ended, and nobody could enter.
The aim is a default bound on what a subject stores in a place, and that the others' p99 stays within 1.25 times while 1% of the headsets are at their limits.

## What to count, and where

An object doesn't record its writer. But a token names its subject's part of a place, such as `{room}/players/ada/`. Each such prefix is bounded to 1,000 objects and 2 MiB. A prefix that covers a whole place has no quota.

| option | why not |
| --- | --- |
| the client's server reads the part's index first | a round trip for each headset's first write after every change of server, which is the main job's p99 |
| that server lets a little through, and checks later | each of sixty servers would, and again each time that it forgets the subject |
| the coordinator scans its copy for each write that grows | a part may have any number of tombstones, and the scan is on the loop |
| **the coordinator counts a part as its copy changes, and reserves room for writes under way** | chosen. It sits beside the check for full disks, and adds no round trip |

The count is made from the copy's index, and nothing of it is stored. So handovers, restarts, old disks and restores need no rule of their own, and the protocol's models don't change.

- Coordinators don't know of each other's reservations, so a burst through every server can reach about three quotas. A copy that lags can refuse a write just after a delete through another.
  Asking the other members for a second opinion would send every refused value across regions, and give each burst all three quotas.
- The amounts are a claim of their own. An older server refuses a token with a limit that it doesn't know, so under `limits` nobody could raise them before an upgrade.
- An object that a prefix names in full, and its lock, are exempt. Otherwise a player could fill `{room}/ball…` with junk, and nobody could take the ball.
- A log under a right to write counts as one object, and its entries as bytes. One under only a right to append doesn't count: it is usually shared, and its players couldn't trim it.
- A retry isn't exempt, since any client can call its write a retry. It can't be told *full* either, so it ends as unknown.

## What the first version got wrong

It was held back for a release, and these came out when it was crossed with the other features.

- Reservations lapsed after 4 s. A failed condition or a numbered put so held its room long after it had ended. Now the reply releases it, and there is no timer.
- The part was the widest prefix of any right. A right to add under `{room}/players/` made all the players share one quota for their puts.
- A player could store without bound in logs under their own prefix.
- An update that might have been sent before went from member to member until its deadline. Every HTTP write with an id is one of those. It now ends at once, and names the quota.
- A stand-in refused overwrites of what it hadn't copied yet.

One rewrite let a commit through if it freed as much as it took. The simulator showed two commits at once that freed the same object, and both passed.

## The others' p99

The first measurement had three servers and all the clients on three cores of a busy machine. One headset in a hundred put 475 values of 64 KB a second, and the others' p99 was 56, 64 and 113 ms, against 48 to 72.
**That miss was mostly the machine.** On those cores a later run gave 135 ms beside a headset that was served only 36 puts a second. On a quiet machine, one such headset adds about 1 ms.

Five of them, among 500 headsets on one server, do real harm: 155 MB a second, which all three copies must sync. So the quota also has a rate, of 2 MiB a second in a subject's parts.
`bytes_per_s` couldn't just be lowered. It also counts reads and watch events, of which a busy room needs over 10 MB a second.

| five of 500 headsets | the others' p99 in six runs, ms | median, over idle |
| --- | --- | --- |
| are idle | 48, 48, 48, 48, 51, 112 | |
| put 1,900 small values a second | 51, 52, 52, 52, 52, 73 | 1.07 |
| put 475 of 64 KB, with no rate in the quota | 71, 88, 100, 110, 131, 236 | 2.2 |
| the same, with the rate | 53, 53, 54, 59, 65, 66 | 1.17 |

[The results](../results/players.md) have the method. The two runs above 1.25 times weren't traced. A meter allows a second's worth at once, so each run begins with a burst of 10 MiB.
Small puts have no lower rate. At 2,000 a second, 1% of the headsets add 20 calls a second for every headset, and a fleet needs that much to spare.
