# Being quick when peers are near

**The problem.** A busy server starts a turn every 500 µs and a commit every 3 ms. Behind a round trip of 40 ms nobody sees that. Within one region, or in a space with a home, it is most of a call:
a swap waits for several commits in a row, and took 15 ms where etcd's took 4.

## What we chose

The node notes when it works for a shard whose majority is within 10 ms. For the next 10 ms its loop rests 50 µs between turns instead of 500, unless it is over 80% busy, and its commits don't wait for the gap.
It goes by measured round trips and not by homes, so it also covers a cluster in one region, and regions that are really zones. A server that only holds far copies, or only relays visitors, batches as before.

A small heap may now also grow by 64 MB between collections. Large heaps keep their 40%.

## What we tried

`targets/local` (3,000 gets and 3,000 puts a second) and `targets/local-swaps` (3,000 swaps, each after a get). Three servers had two cores each and shared one real disk, on a quiet machine.
Cells are the range of three runs of 4 s, as p50 / p99 in ms. CPU is µs of all servers for a call of the first workload. Every history was atomic. [The patch](near-peers.patch) has the settings.

| | get | put | swap | CPU |
| --- | --- | --- | --- | --- |
| as before | 1.3 / 6.5–8.0 | 5.3–5.6 / 16 | 15–16 / 33 | 235–245 |
| no commit gap, alone | 1.5–1.6 / 4.6–5.9 | 2.4–2.8 / 9.3–12 | 6.9–7.6 / 21–26 | 272–311 |
| and parking instead of resting | 0.8–0.9 / 5.7–6.5 | 1.7–1.9 / 8.8–12 | 5.2–5.4 / 20–24 | 440–447 |
| the same, off the loop's own thread | 0.8–0.9 / 3.5–5.4 | 1.7–2.0 / 8.6–12 | 5.3–5.8 / 21–24 | 423–435 |
| parking and no gap, but both only below 50% busy | 0.8 / 4.6–5.6 | 1.6–1.8 / 8.4–11 | 9.7–14 / 27–34 | 430–439 |
| no commit gap, and rests of 150 µs | 1.1 / 4.3–6.9 | 2.0–2.1 / 9.1–14 | 5.0–5.9 / 18–23 | 320–340 |
| **no commit gap, and rests of 50 µs** | 0.8–0.9 / 4.1–6.0 | 1.7–1.8 / 11 | 4.2–4.8 / 16–21 | 336–351 |
| the same with `GOGC=400` | 0.8–0.9 / 2.5–2.9 | 1.7–1.8 / 4.8–5.1 | 3.9–4.2 / 9.4–13 | 327–344 |
| etcd | 5.4–6.8 / 14–20 | 4.2–5.3 / 12–16 | 4.1–4.4 / 11 | 582–616 |

- **Wrong guess: that a loop in a hurry should wake for each event.** Parking goes through Go's scheduler, and cost a quarter more CPU than a short rest for no gain.
- **Wrong guess: that the gap should return under load.** That saved under a tenth of the CPU, and up to doubled a swap. A busy writer gathers its commits anyway, as each sync takes time.
- **The collector sets p99,** as it does between regions. These servers use about 60 MB in all, so 40% of their heap is soon used up.

**The cost** is CPU at moderate load, about 45% more for a call here, and as many syncs as the disk can do. At 30,000 calls a second a call cost 110 µs with the change and 108 without, in the one run of the old build that kept up on a host that was short of CPU.

## A loss since `3541c66e`

`3541c66e` and a build just after `13bc4afe` took turns on a quiet machine of 32 cores. The run was [that of the results](../results/homes.md#a-replacement), with 150,000 objects, for 16 s, and the replacement at 4 s. No call failed.

| p50 / p99, ms | home reads | home writes | µs a call |
| --- | --- | --- | --- |
| `3541c66e` | 4.4 / 11.1; 4.3 / 9.7; 4.4 / 11.5 | 5.2 / 12.9; 5.0 / 12.1; 5.2 / 13.3 | 267 to 271 |
| later | 5.1 / 14.8; 4.8 / 13.2; 4.7 / 13.3 | 6.0 / 18.3; 5.7 / 16.6; 5.5 / 16.1 | 253 to 257 |

**So the loss is real:** half a millisecond at p50 and three at p99, for 5% less CPU. Its cause is not known.
The writer's sleep is unlikely, as a server with calls at home never asks for it, and reads have lost as much as writes. The next suspect is [the loop that yields](wake-ups.md), and is no longer locked to its thread.
