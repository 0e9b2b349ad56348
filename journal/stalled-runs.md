# Runs that fell behind and stayed there

**The problem.** Sixty servers on one machine, at 36,000 calls a second, fell behind in one run of three and never caught up. Two runs of `driftline-homes` stalled, each the first on a fresh machine.
[A run of chains](chains.md#in-an-overload) collapsed with its clients redialling. The load generator was seconds late each time, and nothing said whether the machine, the generator or a server had begun it.

## A probe

An idle process now runs beside every benchmark (`lab/bench/probe`). It times a sleep, fresh memory and a sync, and reads how busy the processors are.
It is not a goroutine, because the generator's own run queue and collector were suspects.

On a fresh 32-core virtual machine, the first run stalled again. These are all six runs, in order. The last four had a burst for 3 s, which the generator could not keep up with.

| run | client | stolen by the host | probe's longest wait, ms | generator late, s | a server's cores | connections a second | failed calls | caught up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| homes | old | 32–49% | 85 | 14 | 0.89 | 772 | 15,745 | no |
| homes | new | 17–30% | 11 | 0.1 | 0.87 | 52 | 0 | never behind |
| sixty, burst of 8 | old | 24–46% | 46 | 24 | 0.24 | 447 | 45,614 | no; it was behind before the burst |
| sixty, burst of 8 | new | 0–7% | 7 | 3.9 | 0.32 | 3 | 0 | after 7 s |
| sixty, burst of 14 | old | 0 | 10 | 8.0 | 0.39 | 1,054 | 2,269 | after 12 s |
| sixty, burst of 14 | new | 0–1% | 10 | 6.9 | 0.33 | 2 | 0 | after 11 s |

Only the last pair compares the clients fairly.

- **The servers were not behind.** Their CPU *fell* as a burst began, since the generator sent them less.
- **The machine began it.** Sixty servers and the generator keep it 80% busy when calm, so a host that withholds a quarter of it leaves no way back. The cause had not ended.
- *Wrong guesses: the disk, and first touches of memory.* Neither held the probe up for long. A first touch does cost 3 ms a MB on such machines, against 0.45 for memory that the guest has used before. We can't say whether the earlier stalls had this one's cause.
- **The Go client made it worse,** and that was the product's fault.

## A starved client blamed its server

The watchdog excused a server only if its own timer ran late. But in a Go process with a long run queue, timers run promptly while the goroutines that read and write sockets wait.
So a ping was "unanswered" that had yet to be sent, or whose answer lay in the socket. The client then dropped the connection, repeated its calls elsewhere, and often timed out in the hello too. All that costs the CPU that was short.

Now a ping's time starts when the writer runs, and the watchdog looks into the socket before it gives up. Twelve servers and the generator shared six cores, with a burst of 16 times for 3 s, in turn:

| | healthy servers left, by 1,500 clients | failed calls, of 280,000 |
| --- | --- | --- |
| before | 853; 918; 1,097; 1,070 | 2; 380; 1,618; 353 |
| after | 1; 0; 0; 4 | 0; 3; 59; 0 |

The TypeScript and C# clients were not tried in this way, and are unchanged.

## When the servers are the limit

Nine servers shared two cores, with a hot object, and the generator had four others. A burst to about three times capacity had 1,114 reads refused, and p99 was back under 110 ms 3 s after it ended. That was one run, and nothing was changed.
The longer p99 of [chains in an overload](chains.md#in-an-overload) stands.
