# The worst five seconds of a big move

**The problem.** While a whole region is replaced, no 5 s of any region may have a p99 over three times its calm one. At `4d7cf3e` the worst was 4.6 times.
[Pacing](pacing.md) had been tuned for the move as a whole, and nobody had looked at the seconds one by one.

We reproduced it on twelve five-core machines with TLS, at a fifth of `big-move.json`: 5,000 operations a second and 1.7 GB for each server. Region b's four servers were
replaced with 120 s of notice, each newcomer on two other cores of its leaver's machine. Those machines were 60 to 65% busy when calm and 80 to 85% in the move, and calm p99 was 150 to 200 ms in region b,
so small causes had large effects. There is one run of each build. The table has the p99 of region b's reads, second by second, in ms.

| build | the notice's first 5 s | seconds 10 to 40 | the last 20 s | worst 5 s, all operations | drained in |
| --- | --- | --- | --- | --- | --- |
| `71c427d` | 124, **657, 846, 711**, 433 | 98 to 454 | 185 to **989** | 829 | 66 s |
| causes 1 and 2 mended | 136, 157, 176, 419, 296 | 109 to 452 | 140 to **1,217** | 1,010 | 79 s |

A third run, on servers that had restarted 20 s earlier, had a first peak of 715 although cause 1 was mended, and a worst 5 s of 645. Its calm seconds reached 600 too.

## Causes

1. **Clients left in a stampede.** A leaver's 670 clients all moved within a second, each with a TLS handshake and a signature check, to a process with a cold heap.
   The newcomer stood at 1.9 of its two cores. A leaver now tells 80 clients a second, or as many more as it takes to be done in 8 s.
2. **The drain sprinted with a minute to spare.** It planned for half of the notice, and the rate is what is left over the time left. A drain is always behind its plan, so the rate
   doubled in the last seconds (120 to 255 MB/s in the region). With a notice of over a minute the deadline now recedes, up to 30 s before the notice ends, and the rate tapers off.
   **We took this for the cause of the second peak, and it was not the only one:** the sprint went, and the peak stayed.
3. **A leaver tidies the disk that it is about to wipe.** Once it has dropped half of its shards, its files are mostly garbage, and the store rewrites the rest to get the space back. That is when
   the second peak begins, and the leavers' disks shrank from 3.3 GB to between 0.7 and 1.9 while they drained. A store now keeps its garbage for the length of the notice, unless the disk is nearly full.
4. **Shards finished in herds.** A newcomer warmed 32 shards side by side, and the pacer serves them in turn, so all 32 end together. At full size that is 500 MB, or 18 s at the planned rate. Each then fetches,
   unpaced, what was written in those seconds, and a change of plan abandons that much half-done work. Here 22% of the warm-ups were abandoned in a move without load, and with load 8.3 GB were copied to move 6.8.
   A newcomer now warms as many shards as its rate finishes in 4 s, and at least eight. Lost copies are exempt.

The evidence for 3 and 4 is circumstantial: both were mended after the last run on these machines. So these runs don't show that the limit of three times is met.

**At full size,** with all four mended (`fd2524b`), the worst 5 s were 2.34 / 2.17 / 1.69 times the calm p99 of about 120 ms ([log](runs/full-size-64e18f3.md)). That is one run, where we wanted three.
The whole run was 1.17 to 1.30 times, against a target of 1.15. While region b drained, its p99 stayed near 210 ms, with no peak at either end.

Two more runs at `64e18f3`, on slower machines, gave 2.45 / 2.26 / 2.65 and then a miss: region a failed 22,405 operations, nearly all at two generators, while the idle echo stalled.
**So the limit has held in two runs of three, and the goal is three.** The whole run got worse as the machines did, which suggests that a move needs spare CPU and network more than it needs better pacing.

`theseus bench` now prints, for each region, the worst window and the whole run over the p99 before the first event.

**With the event loop and the scheduler** (`2f22c6a`), the limit again held in [two runs of three](runs/full-size-2f22c6a.md#big-movejson), with 2.00 and 2.87 times. The other run had a load machine that was failing before the move began, and 3.38 times in another region.
The slower machines of that series had a calm p99 of 200 to 330 ms, so the ratio flatters us.
