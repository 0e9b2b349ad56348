# A spell without CPU must not feed itself

**The problem.** Sixty servers that had been short of CPU [went on being so](bugs/saturated-fleet-goes-silent.md) once they had their cores back. It needed no data and no death.

**How we knew.** In profiles of eight servers just after such a spell, `failover.review` had 28% of the CPU, most of it under `Receive`, and surveys 17%. An earlier look at a collapse after `init` had found 67%.

1. A peer is 0.4 s late. The review ranked stand-ins for each of its seats, long before any verdict, and even in shards with no quorum.
2. Each heartbeat that accused somebody anew ran the whole review again, while other heartbeats waited unread.
3. So this server was late too, and there were more accusations. False verdicts then added real handovers.

## What was chosen

- **No message starts a review.** An accusation asks for one 2 ms later, and only if the accused is silent here too.
- **A review ranks 128 seats, and pauses for 2 ms.** It goes round the shards from where it stopped, so that no request for a new review can starve the last ones. Each slice finds the suspects afresh.
- **With more than two peers overdue, it ranks only for seats that nothing else holds.**
- **One function seeks every stand-in.** Far copies had two searches of their own, which the bound would have missed.
- **A clock in doubt dials 8 members, then 16, and so on,** beginning after itself.
- **The simulator has budgets** (`sim/work.go`): an event ranks no more than its limit, and a heartbeat visits no shard. Each of the three old habits is a planted bug that a scene catches.

**Costs.** A verdict that waits for another member's heartbeat comes 2 ms later. When three peers die together, their stand-ins are probed only after the verdict, which should add a tick and a round trip; that was not timed.
A clock that needs all of 60 members has dialled them 1.5 s later, and all of 600, 3.5 s later.

## Measurements

Sixty empty servers in three emulated regions have four cores, are confined to fewer for 20 s, and are released. Clients write 100-byte values throughout. The data is in memory, there is no TLS, and no history was checked.
The builds took turns, and the machine's other cores were busy. *Calm* is the later of two times: when status says settled for good, and when no later second has a failed call or a p90 over 1.5 times the usual.

| one core, 100 calls a second | failed in the spell, of 2,000 | failed after it | calm after, s | servers that lost a majority | changes of view |
| --- | --- | --- | --- | --- | --- |
| `423a2fdf` | 1,928; 1,940; 1,969 | all | not in 20 | 60 in each | 683; 1,261; 1,950 |
| the bounds above | 628; 1,320; 665 | 0 | 4.0; 2.5; 3.0 | 0 | 582; 676; 569 |

| two cores, 1,000 calls a second | failed in the spell, of 20,000 | its p50, ms | calm after, s | servers that lost a majority |
| --- | --- | --- | --- | --- |
| `423a2fdf` | 0; 0; 1,349 | 475; 353; 2,927 | 0; 0; 3 | 0 |
| the bounds above | 0; 0; 0 | 316; 396; 535 | 0; 0; 0 | 0 |

Changes of view are the mean for each server that answered. An earlier run on one core, with a profiler, also never recovered at `423a2fdf`, and with the bounds failed 1,343 calls and was calm in 3 s.

**A wrong guess:** that two cores would show the fault. On this machine the old code survives them, at 100 calls a second without a trace. Only one core tells the builds apart.

**The batches gain little by themselves.** Some seconds after `init`, a server had 115 to 118 connections before, and 94 to 111 with them, against 35 at rest. A doubt that lasts two seconds still reaches all sixty.
The three bounds on the review were not measured apart.

**Not chosen:** a queue of shards with their suspects. A suspect that was only overdue when it was queued could be convicted before its region had been looked at.
