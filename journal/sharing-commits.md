# Sharing commits between clients and copies

**The problem.** On a cheap disk, a replacement took p99 to 2.5 times calm. A trace of slow calls put the time in the newcomer's syncs: 2 to 3 ms at the median, and up to 150 ms.
Copied values go into the same commits as clients' writes, and nothing bounded a commit. A write waits for the commit under way and then for its own, times out, and goes round by the far region.
[The scheduler](background.md) can't prevent that. It looks every 200 ms, and yields to a deadline, which in a small region is a fifth of the notice.

## Options

The first three were tried as prototypes, on eight servers with emulated disks of 125 MB/s. The figures are the worst 5 s from region a in three runs, in ms. Calm was about 61.

| option | result |
| --- | --- |
| unchanged | 103, 186, 204 |
| drain more slowly, aiming at half of the notice | 95, 96, 125, and 19 s for 12. The copy still comes in bursts |
| hold chunks back so that they add 6 ms to the quickest recent commit | 84, 82, 81 |
| files of their own for copies | not built: they would share the device's queue |
| let the store put copies behind clients' writes | not built: `Synced(seq)` promises everything before `seq`, and the core relies on that |

So chunks wait before the node sees them, which to the protocol is a delay in the network. No proof, format or message changes, and the simulator's delays already cover it.

## Sizing the share

The prototype compared each commit with the quickest lately. A disk that is slow or uneven by itself then looks as if copies had made it so, and repair [has crawled before](bugs/jitter-makes-repair-crawl.md) for such a reason.
These were tried in a model of a 125 MB/s disk whose syncs turn from 1 ms to 20 (`share_test.go`).

| what counts as a usual commit; what may be added | copies get, MB/s |
| --- | --- |
| those with no background work, or at the least share; half as much again | 14 to 17. Once every commit has a chunk, what is usual goes stale |
| **one commit in eight has no share,** and measures it; half as much again | 35 to 42 |
| the same; **as much again** | over two fifths of what clients leave, which the test asserts |

The last needs no knowledge of deadlines: a drain aims at half of its notice or less, so one that gets half of the disk still keeps it. A drain that needed the whole disk for most of its notice can now miss it.
With syncs of 1 ms the model's commits take 6 to 9 ms at the 90th percentile, and copies get three quarters of the spare speed.

The cleaner's moves are charged to the same share, and never wait for it. Its slice used to grow with the last commit, copies included, and now follows clients' bytes alone.
A checkpoint syncs every 256 KB and not every MB, which is 2 ms of that disk and not 8. Neither was timed alone.

## What it gained

`theseus bench cheap --secure --server-cores 2 --sample 5 --set warmup_s=6 --set events.0.at_s=8 --duration 32s`, on a quiet machine of 32 cores, in turn. One server of region a is replaced. The floor there is 65 ms, and calm p99 is 94 to 102.

| | before | with the share |
| --- | --- | --- |
| worst 5 s from a, ms | 253, 244, 243 | **116, 142, 122** |
| the same for its writes | 281, 262, 260 | 112, 134, 123 |
| p99 of the run from a | 178, 175, 193 | 103, 111, 104 |
| the slowest call | 956, 1,012, 816 | 273, 307, 329 |
| a server's mean sync in its worst second | 149, 111, 111 | 5, 6, 5 |
| connections that clients opened in a second | 51, 53, 54 | 25, 26, 25 |
| **the drain, s** | 13.7, 12.5, 12.8 | **16.9, 17.6, 17.2** |
| µs a call | 281, 271, 271 | 264, 273, 269 |

No call failed, and every history was atomic. In each run with the share, the worst window was one in which the generator collected its garbage. The host stole 11% of the second run's worst second.
The cost is a drain that is a third longer when the disk is its limit.

**A tester found** that on disks of 2 to 3 MB/s, pulls timed out while their chunks were held, and repair fetched 1.6 to 2.1 times its bytes. A chunk now waits for a quarter of that timeout at most. That scene was not timed again.

Segments are now [made ahead](drains-at-home.md#the-log), and [a deadline overrides the share](moving-once.md). Parity and padding are as they were.
