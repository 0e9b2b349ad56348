# Testing after 50514f07

Three testers took the core, the clients and the operator's tools, and four more took the fixes. All ran real processes on two or three cores each, of a machine that was often saturated. Each find has a file in [the bugs' index](../bugs/README.md).

## What they found

| tester of | finds | of which caused by a change since 50514f07 | still open |
| --- | --- | --- | --- |
| the core | 1 | 0 | `Transact` after an outage |
| the clients | 7 | 6 | |
| the operator's tools | 4 | 1 | |
| the version, tokens and restores | 4 | 4 | |
| drains, lag and clocks | 2 | 2 | |
| the clients' and the watches' fixes | 3 | 2 | |
| the fixes of those fixes | 4 | 2 | a restart clears a lag's mark; an empty `--forget-after` |

So most new bugs came from new code, and reading a change found them faster than random faults did.

## What held

- One record with TLS and tokens had registers, counters, expiry, transactions, logs and watches, through about 20 recoveries, 15 `forget`s and 9 restores. It showed no loss or wrong answer.
- 137,000 calls that were not awaited matched a sequential model, and about 690,000 kept their order in an overload.
- About 72,000 calls went through restarts, drains, kills and moves beside servers of 423a2fdf and of 50514f07. None failed.
- 47 restores were exact, most of them after a signal or a death.

## Not attacked

- Only read: the signal of a shortage of CPU, the collection of tombstones by backlog, the bound on a relay's invitations, and the mover's check of a stale plan.
- Not tried at all: the charge for JSON bodies, the event stream's first cursor, the takeover of watches, the pacing of bursts, and the last three fixes of the clients.
- The rules for late drains and lagging copies have no Spin model.

## Leads

- After a `put-back` of a held place, one log had a hole in its middle, and in another an acknowledged entry had a new number. Each was seen once.
- Repeating a finished `recover` exits 1, though the runbook calls that safe.
- A flooded server that is cut off ended Redis and HTTP watches after 3 to 32 s, against 2.5 to 12 s at 50514f07. The runs were noisy.
- By reading, a burst that was only late may cancel the mark of a later, real loss (`madeUp`, in `core/node/lag.go`).
- `TestAHomeThatIsCutOffRefusesWritesThatMustSurviveIt` failed once at a load of 160: a read at home was unavailable for 90 s. `TestClientsKeepGoingStraightToTheHoldersThroughChurn` failed once on two starved cores. Neither was traced.

## Changed tests

Someone who hadn't written the change read each. Three that were looser have been made strict again: the simulator's operator, the owners' swaps, and the end of a test of places. These remain looser:

- `TestShortSuspensionsDoNotAddUp` accepts a hold or none, and the clock of `TestAWrongClockFailsNoAdd` no longer jumps under retries. Both follow from the new rule for jumps.
- No scene covers `Own` ending as *unavailable*, and C#'s mutant of a silent server is coarser.
- Three tests of backups beside a server of 0.4 went with the checks that [the cluster's version](../cluster-version.md) replaced.
