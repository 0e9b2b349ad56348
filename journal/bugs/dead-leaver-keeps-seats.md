# A leaver that ran out of notice kept its seats, and the next death took a majority

**Open, with no test, and the cause is not known.** It was seen once, in [ten minutes of Driftline on sixty starved machines](../../results/full-size.md) at `abd8e3b6`.

| s | from the servers' logs, `status` and [the report](../../results/reports/driftline-sick.txt) |
| --- | --- |
| 198 | c3.1, whose machine has 38% steal, says that it is sick and will give up its shards. From 200 to 320 the run also delays what it sends. It is never evicted. |
| 353 | It is well again. |
| 440 | It gets 30 s of notice. Its successor c3.2 starts on the same machine, and from 448 to 478 finds itself much slower than the other regions' servers. |
| 445 to 465 | c3.1 holds 124, 124, 124, 104 and 94 shards. |
| 470 | It is killed and wiped. The others take it for dead by about 474. |
| 537 | b10.2 dies with no warning, as planned. |
| 543 | Servers log that 8 shards have no majority. `status` later shows both dead servers with 8 shards: 500 to 503, and 508 to 511. |

Those shards refused every call until the cluster was wiped, seven minutes later. They had 7,719 objects, a hot one among them. No answer was wrong.
Their third server was alive, but `recover` was not tried. It would have lost any write that only the two dead servers had.

**The fault is the 67 s between the deaths.** A [stand-in](../stand-ins.md) should have had c3.1's seats at once. After nine of the run's ten other missed notices, that took 0.2 s or less.
After the tenth, b13.2's, it took **32.6 s,** which may be the same fault. The run also shows repairs that took two minutes or more.

## Guesses, none tested

- The eight were in the middle of a handover when c3.1 died, perhaps to the starved c3.2, and a stand-in waits for a handover that has begun.
- Copying gave way to clients for too long. Calls were slow throughout, through no fault of the copies.
- They are two runs of four neighbours, and hold the hot object that c3.1 held. So they may have moved as one group, whose catch-up couldn't outrun the writes.

To reproduce it, start with one machine: throttle a holder of a hot object and its successor, give the holder too little notice, and time how long any shard still names it.
