# A quota for a player's part of a place

**Not released.** [The patch](quotas.patch) does the first half of the aim, and the second half is missed.

**The problem.** One player, within the advised limits, filled a room with drawings in 25 s. Everybody's watch ended, and nobody could enter.
The aim is a default bound on what a subject stores in a place, and that the others' p99 stays within 1.25 times while 1% of the headsets are at their limits.

## What to count, and where

An object doesn't record its writer. But a token names its subject's part of a place, such as `{room}/players/ada/`. The patch bounds each such prefix to 1,000 objects and 2 MiB. A prefix that covers a whole place has no quota.

| option | why not |
| --- | --- |
| the client's server reads the part's index first | a round trip for each headset's first write after every change of server, which is the main job's p99 |
| that server lets a little through, and checks later | each of sixty servers would, and again each time that it forgets the subject |
| the coordinator scans its copy for each write that grows | a part may have any number of tombstones, and the scan is on the loop |
| **the coordinator counts a part as its copy changes, and reserves room for writes under way** | built. It sits beside the check for full disks, and adds no round trip |

- Coordinators don't know of each other's reservations, so a burst through every server can reach about three quotas.
- The amounts are a claim of their own. An older server refuses a token with a limit that it doesn't know, so under `limits` nobody could raise them before an upgrade.
- An object that a prefix names in full, and its lock, are exempt. Otherwise a player could fill `{room}/ball…` with junk, and nobody could take the ball.
- Players who share a prefix share its quota. Logs and tombstones aren't counted.

It has one test on real servers, of bursts, overwrites and deletes in both kinds of space. It hasn't met faults, the simulator, commits of several steps or the other tests with narrow tokens.
It changes a default for tokens that work today.

## The others' p99

Three servers and all the clients ran on three cores of a busy machine, with round trips of 40, 80 and 120 ms. Each of 99 headsets put 100 B ten times a second, through one server. One more ran just under a default limit. Runs took 6 s, in turn.

| the hundredth headset | the others' p99 in three rounds, ms |
| --- | --- |
| idle | 72, 48, 53 |
| 1,900 small puts a second | 57, 54, 50 |
| 475 puts of 64 KB a second | 56, 64, 113 |

So large values missed the aim in two rounds of three, even with one such headset. Nothing was run at full size, where the defaults decide it: 1% of the headsets at 2,000 requests and 32 MiB a second add 20 calls and 330 KB a second for every headset.
The next step is much lower default rates for tokens that have only parts of places, or admission that is fair among subjects.
