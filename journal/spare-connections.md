# One TCP connection is not enough

**The problem.** On separate machines, `bad-day.json --scale 0.1` took 33 to 76 s to restore a dead server's copies, with the servers at half their CPU.
After a death, clients of the *other* server in that region waited 3 to 5 s, before any copying had begun. One machine showed none of this.

We had blamed CPU, then [Pebble](packs.md), and earlier TCP's timer. Plain `curl` between two idle machines settled it, in MB/s:

| round trip | 1 connection | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| 120 ms | 14 | 30 | 46 | 81 |
| 80 ms | 26 | 50 | 89 | 133 |
| in a region, two pairs | 94, 90 | 94, 170 | 139, 170 | 125, 170 |

Linux lets a connection have 4 MB in flight unless it is tuned, and we had one connection for values and one for copies. When a region loses one of two servers,
half of its reads are relayed to the next region, 60 MB/s of them. The lane filled its 32 MB queue, answers were dropped, and those reads waited 2.5 s for a second attempt.
**Emulated delay can't show this:** it holds frames back above a loopback connection, whose window is never the limit.

## Options

- **Tell operators to raise `tcp_wmem`.** We already did, in `deploy/sysctl.conf`, and then ran our own tests without it. So will others. A program can't set a larger buffer without privileges.
- **Always stripe.** Every pair of servers would hold a dozen connections, each too idle to keep its window open.
- **Spill** (`mesh/spill.go`). A lane that is 512 KB behind opens spares, three for values and seven for copies, and they close when idle. A client's value spills only
  once the lane is also a round trip behind, since a new connection starts slowly. The protocol never needed order. Chosen.

Six two-core servers on separate machines at Driftline 0.1, for 75 s: one server drains, and later one comes back with an empty disk.

| | drain, s | copies restored, s | p99 of the run, ms | worst 5 s | failed |
| --- | --- | --- | --- | --- | --- |
| one connection for each (from the whole bad day) | 16 to 26 | 33, 38, 76 | | | |
| spares for copies only | 10.8, 12.5, 9.6, 14.3 | 18.3, 16.8, 18.7, 16.3 | 1,421, 842, 1,937, 637 | 2,580 or more | 308 to 12,016 |
| spares for values too | 9.6, 10.1 | 20.0, 15.8 | 271, 445 | 1,002, 2,105 | 325, 342 |
| **and resending sooner** | 10.0, 10.9, 9.6 | 17.5, 16.0, 15.7 | **220, 230, 218** | 413, 464, 351 | 316 to 370 |

About 330 failures are the writes under way at the server that is killed.

## Resending sooner

**This setting has been removed,** and links use TCP's own timers. It helped only on one test network, and once nearly did harm. What follows is its history.

These machines' tunnels drop packets when they are busy, up to 3,000 a second. TCP waits at least 200 ms before it resends, and doubles that, with every operation on the link behind
it. The wait allows for a slow acknowledgement, but between servers both ends are ours. So links ask for 20 ms, which Linux 6.15 and later allow.

Two of the four runs in the second row had it, and they were the worse two (1,421 and 1,937), so it may hurt a link that is simply full. Once links could spill, its three runs all beat the two without.
With 0.3% of packets dropped at random instead, it made no difference: p99 was 191 and 210 ms with it, and 197 and 176 without. A busy link has later packets to
reveal a loss, so it seldom needs the timer. It is kept for the bursts, on thin evidence.

**It was nearly a regression.** Linux also shrinks the window of a connection that has been idle for that long, which the 60,000-byte packets of our test network hid.
Plain sockets 40 ms apart, with 1,500-byte packets, untuned, sending values of 1 to 64 KB at random; the share that took an extra round trip:

| values a second | 10 | 30 | 100 | 300 |
| --- | --- | --- | --- | --- |
| 200 ms | 4.6% | 0.1% | 0.2% | 0.2% |
| 20 ms | **30%** | **11%** | 0.2% | 0.2% |

So only links within a region ask for it now. The runs above, and those at full size, had it on every link. Taking it off the others made no difference that we can see
through the noise: calm p99 at Driftline 0.1, in alternating runs, was 539, 128, 102 and 271 ms with it and 126, 171, 214 and 260 without.
