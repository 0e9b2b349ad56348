# One scheduler for background work

**The problem.** Each job paced itself. Copying had a controller, slots that widened for small shards, and a second limit by rate. Sweeps yielded to a flag in heartbeats.
Tombstone GC slept between pages. Anti-entropy, cleaning and the scrub never yielded. None knew of the others, and none counted the CPU of a handover.

## What we chose

Every slice of such work now asks `core/background` for its turn ([architecture](../docs/architecture.md#background-work)). A slice costs its bytes, 2 KB for each object and 64 KB for each handover.
Those two weights are estimates, not measurements. A deadline is one number for each shard, in place of five kinds of backlog (`node/deadlines.go`).

The design had the event loop's load as the only signal. We kept clients' latency too, since a queue in the network or at a peer shows nowhere else.

## Measurements

All are from one shared machine, with TLS. Its calm p99 varied by a factor of two between runs, so only large differences mean anything. The new builds also have the event loop and the log.

Twelve servers, 60,000 objects and 3,000 operations a second, with a drain and then a silent death. Latencies are the p99 of reads by second, in ms. The floors are 40 in region a and 80 in c.

| build | runs | drained in | a's worst second in the drain | c during the backfill | could lose another after | copies complete after |
| --- | --- | --- | --- | --- | --- | --- |
| `417efe0` | 3 | 5.1 to 5.2 s | 57, 68, 62 | 172 to 175 | 1.4 s | 6.5, 6.5, 6.7 s |
| the scheduler (`5f1daa7`) | 2 | 6.6, 4.7 s | 119, 51 | 173, 179 | 1.3 to 1.4 s | 6.5, 5.0 s |
| only the rate that the deadline needs (`b386977`) | 2 | 16.4 s | 58, 54 | 169, 176 | 1.4 s | 8.0, 8.0 s |
| **backing off sooner, and reading around a stand-in** (`56964bf`) | 3 | 4.9 to 5.7 s | 51, 80, 51 | **125 to 129** | 1.3 to 1.4 s | 6.7, 6.7, 5.0 s |

Then one run of each, unless two are shown. The figure is the p99 of regions a / b / c, over that of the seconds before the first event.

| workload | `417efe0` | now |
| --- | --- | --- |
| `rollout.json`, 28 s | 6.4 / 6.1 / 3.1 | 0.96 / 0.96 / 1.01, from a calm p99 of 97 ms in a, against 57. An earlier run, whose generator was 31 ms late, gave 6.9 / 5.7 / 3.6 |
| `handover.json`, 28 s | 1.06 / 1.06 / 1.05 | 1.07 / 1.08 / 1.07. The earlier, late run gave 2.4 / 2.4 / 2.0 |
| one region of three servers replaced at once | 1.46 / 1.57 / 1.25; worst 5 s 2.24 | 1.60 / 1.67 / 1.35; worst 5 s 2.26. The machine was busier |
| about 100,000 objects expire at once: the time, and the slowest put | 6.4 s and 120 ms, just before sweeps moved | 5.1 s and 19 ms |

**So the scheduler is no slower, and we have not shown that it makes copying gentler.** The gain in `rollout.json` is most likely that of [bounding the vote log](bugs/earlier.md).

**A death is felt for another reason.** Until the stand-in votes, region a's quorum needs region c: 120 ms instead of 40. Until its backfill ends, a read that counts on it must write the value back, in a second round trip.
No pacing changes either, and the worst 5 s stay at 2.7 / 3.5 / 1.6 times calm. A faster backfill is thus better for clients, which is why the spare rate is used. Region c now reads around the stand-in.
Region a could send the value with its query, at the cost of bytes between regions. We did not build that.

## Wrong guesses

- **That a deadline's rate alone would be kinder** (`b386977`). It wasn't by much, and lost copies took longer. Those runs also had a spike of 400 ms as rebalancing began. That was probably the trial's own fault: the spare rate had risen unused.
- **That the spike came from backfills that all ended together.** Beginning them one at a time (`32cf254`) left it there.
- **That the rate alone could bound how many shards are copied at once.** On separate machines an overdue drain stalled at 300 shards for 5 s and then ended in 3 s, and its region's p99 reached 2.7 s.
  Its rate allowed 256 shards at once, where the old slots allowed 32. That limit is back. We inferred the cause from the logs, and have not repeated the run.
- **That tombstone GC's pause only paced it.** It also kept the next round from cancelling the members' second try at a tombstone in use. The simulator found rounds without end.
- **That the survey behind `status` was worth caching.** That took it from 1.1 ms to 0.4, once a second, for 35 lines.

## Mechanisms for moving shards that exist only for speed

| mechanism | lines, about | its measurement | |
| --- | --- | --- | --- |
| slots, their widening, and the limit by rate | 45 | none | one window |
| planning less often on a server with no move | 20 | none. A plan takes 0.2 to 0.4 ms up to 60 servers, and 1.1 ms at 600 | deleted |
| withdrawing the offer to stand in while a sync stalls | 8 | none | deleted |
| sweeps' own yielding | 35 | [expiry](expiry.md) | the scheduler |
| taking a seat back after a false alarm | 130 | under half of one copy instead of two whole ones (`TestAFalseAlarmIsCountedAndCopiesLittle`) | kept |
| the replacement relieves stand-ins, with five copies | 55 | in `placement/churn_test.go`, 1.02 shares moved for each event against 1.30, and at rest in 1.5 s against 12 minutes | kept |
| sharing out sole seats | 100 | the busiest server coordinates 1.10 shares against 1.85 ([balance](balance.md)) | kept |
| a fill's hedge, and yielding to a swap | 50 | 1.7 s against 1.9 at the median of nine deaths ([balance](balance.md#swaps)) | kept |
| ranking stand-ins once for each group | 22 | 2 to 6 ms in each tick without it | kept |
| a leaver keeps a fifth copy until the last 3 s | 20 | twice the bytes moved in the last 10 s, but no more notices kept ([late-drains](late-drains.md)) | kept; weak |
| finishing a dead newcomer's proposal at once | 12 | none. It bounds the time until another server can be lost | kept |
| shards take turns among distant sources | 8 | none. Without it one server would send all of a dead one's data | kept |

## What got worse with five copies

After two deaths at once, or one during a drain, the time until another server can be lost [rose from about 2.2 s to between 3.5 and 5.1 s](runs/all-workloads.md#an-earlier-series).
We had guessed that members were waiting out a survivor's turn to invite. Traces of every shard's steps showed four causes, and that guess was only the second.

| cause | cost | now |
| --- | --- | --- |
| The other dead server was the best candidate. Once its own seats were gone nobody watched it, so it had to leave a new probe unanswered | 0.8 s | The probes that it ignored as a member count (`7b30afd`) |
| A drain's newcomer had the first turn to invite, but had only begun to listen for the dead member | up to 0.8 s | Nobody waits for a member whose verdict is late. That replaces the rule that stand-ins go last (`7b30afd`) |
| A stand-in lost the ballot to a drain. It refused the next invitation until its empty copy was retired, and its region had no other candidate | 1.5 s | It drops that copy at once, and a refused invitation is repeated after 0.5 s (`9c78637`) |
| Nine servers made 1,800 handovers at once, and were short of CPU | about 0.6 s | Only the proposer announces the decision, and only a removed member is told of the installation. That is a third fewer messages (`0930563`) |

The first and third were probably hidden in `417efe0`, which soon turned to a stand-in in another region. The time is now [1.9 to 2.5 s, against 2.2 to 2.8](../results/stand-ins.md#five-copies-against-417efe0).

## Late drains of a whole region

A leaver used to give its seats to stand-ins with a third of its notice left. With 120 s that was at 80 s, before its drain's own deadline of 90 s. It now keeps 10 s at most (`1d2bfb5`).

If a whole region misses its notice, the replacements are too new to stand in, and each shard is left with its majority in another region. Moving it home was ordinary balance, for which a busy source gives only the least rate.
The sources now have a deadline too (`186cff6`). We forced six servers to a least rate of 2 MB/s: 780 MB were home after 96 s before, and 37 s after, in one run each.
At 8 MB/s both took 31 s, since the receivers were then the limit.

## What a copy costs

One server sent 780 MB to another, with TLS. A megabyte took about 3 ms of the sender's loop and 4 ms of the receiver's, mostly in system calls and AES.
The garbage is about 0.15 bytes for each byte at the sender, and 0.4 at the receiver. **The target of 0.1 is missed.** Allocation and collection are a tenth of the receiver's CPU.

| attempt, one run each | result |
| --- | --- |
| Freeing a copied value as soon as it is synced, where it had lingered for 300 ms (`cf85e4c`) | The receiver's peak memory fell from 162 to 100 MB. The garbage stayed |
| Growing buffers by powers of two, so that fewer pools are in use | No clear change. Not kept |

Two fifths of the receiver's garbage are buffers that `sync.Pool` lets go at each collection. The rest is 2 to 3 KB for each object: its state in the register, its entry in two indexes, and its messages.

## Which rules of placement earn their lines

We turned eighteen rules off, one at a time, and ran the package's tests and six seeds of `placement/churn_test.go`. Three failed no test and showed no clear gain, and were deleted (`8edafad`, `b0e2da9`):
moves made only to share out sole seats, extra room for a re-replication that has no stand-in, and a drain's preference for the emptiest newcomer.
The first two changed no figure, though the model may never have a re-replication without a stand-in, and such a copy may now have fewer receivers.
Without the third most figures were a little better, but fifteen servers with five copies came to rest after 28 s instead of 7.
The third came back: all twelve seeds of `-full` showed one at 1.07 shares moved with five copies, against a limit of 1.05 and 1.02 with the rule.

Three more failed no test, and stayed. Without a replacement's wider limits, or without the larger set size for five copies, fifteen servers came to rest after 40 to 60 s instead of 7.
The third keeps a dead server that gossip still lists from being a destination. The model showed no gain from it, but we have not tried real servers without it. Each of the other twelve failed a test.
