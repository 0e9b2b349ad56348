# Large fleets and long churn

Both were run by `go run ./test/churn -binary theseus`, with the program built as it is shipped (`CGO_ENABLED=0`), and with round trips
of 40, 80 and 120 ms emulated by the servers.

## 600 servers, lightly loaded

**A server's background cost is no higher among 600 than among 60. A drain takes 0.4 s longer, and repair after a death 2 s longer.**

At d9447bc, on ten virtual machines of eight cores (AMD EPYC), with 60 servers on each and then 6. Every machine ran
`-servers N -cache-mb 16 -sample 30s -host ITS_ADDRESS`. Nine added `-join`, and the first
`-fleet 10N -elders 1 -objects 2000 -clients 3 -rate 6 -calm 92s -for 85s -every 10s -kill-every 3`. Only the first machine's servers
were replaced. There were 2,048 shards. The figures are from one run at each size; costs at rest are over the last 30 s before the first replacement.

| for each server: mean (most) | 60 servers | 600 | target |
| --- | --- | --- | --- |
| CPU at rest, of one core | 0.69% (1.0) | 0.66% (1.4) | small: met |
| bytes sent a second, the load's included | 4,100 (16,600) | 2,000 (24,400) | small: met |
| connections to other servers | 30 (62) | 23 (186) | small: met |
| goroutines | 119 (186) | 107 (434) | |
| resident memory, MB | 54 (60) | 52 (236) | |
| with a replacement every 10 s: CPU, bytes, connections | 1.2%, 9,600, 41 | 1.3%, 3,000, 38 | |

| | 60 servers | 600 | target |
| --- | --- | --- | --- |
| from `init` until settled | 4.5 s | 4.2 s | |
| from notice until the server is empty, six drains | 1.4 to 1.8 s | 1.7 to 2.1 s | as with 60: nearly |
| and until balancing has ended too | 1.4 to 3.1 s | 1.7 to 3.9 s | |
| from a kill until copies are restored, three kills | 6.5 to 7.5 s | 8.2 to 9.3 s | as with 60: **missed by 2 s** |
| operations, failed, violations | 5,087, 0, 0 | 5,094, 0, 0 | |

- The 2 s are on purpose: gossip gives an accused server 3.5 s to deny its death among 60, and 5.4 s among 600, since the accusation
  and the denial have further to go.
- Servers held 1.5 MB or less, so these times are the protocol's and not the copying's.
- A server that relays for clients connects to every server in its region that it needs, so the most connections do grow with the fleet.
- An earlier pair of runs, at d52a057, gave 1.0% and 0.85% of a core; drains of 1.3 to 1.7 s and 1.7 to 2.1 s; kills of 6.6 to 7.6 s and
  8.8 to 9.2 s; and `init` on 600 in 8.8 s.

Before d52a057, `init` on 600 servers that shared 32 cores set off a storm of gossip that never ended.
[The journal](../fleet.md) has the cause and the cure. On that one machine, a trial build with a shorter suspicion got `init` as far as starting the cluster,
but it ended as *outcome unknown* with many servers unheard; 240 servers found there in 15 s. 150 servers on four cores, which is
twice as crowded and failed in the same way, now found in 17 s, though a drain then takes 12 s and some operations time out.

## An hour of churn

**Everything levels off within 20 minutes.** Disk and balance pass their limits only on or beside a server that is arriving or leaving.

One run at 4726bf1, with the command's defaults, on four cores of a shared 32-core virtual machine, with the data on tmpfs. It is from before
4c3299f, which changed when a leaver sends its clients away and where copies are fetched from. Nine servers, of which three were never replaced;
2,048 shards; 20,000 objects, 93 MB a server; `--cache-mb 32`; 300 operations a second, 27% of them puts and 3% deletes; a replacement every 12 s,
one in eight with no notice.

![What the three lasting servers used](images/hour-of-churn.svg)

| on the lasting servers | minutes 10 to 20 | 30 to 40 | 50 to 60 | target |
| --- | --- | --- | --- | --- |
| resident memory, MB: mean (most) | 144 (159) | 145 (183) | 145 (158) | levels off: met |
| Go's heap ceiling, MB | 117 | 118 | 118 | levels off: met |
| disk ÷ live data: mean (most) | 2.1 (2.6) | 2.1 (2.4) | 2.1 (2.6) | at most 3: met in every sample |
| goroutines | 103 | 103 | 104 | levels off: met |
| open files | 162 | 183 | 181 | levels off |
| configuration records, and their KB | 2,051, 90 | 2,051, 92 | 2,051, 91 | levels off: met |
| fullest server ÷ its region's mean, at most | 1.05 | 1.12 | 1.07 | at most 1.2: met between moves |

The 263 drains took 2.7 to 5.0 s, and none missed its notice. After the 37 kills, copies were restored in 5.2 to 9.8 s. The 1.1 million operations
were atomic, and every object could be read at the end. 57 failed, all of them writes or deletes at a kill.

- Over all nine servers, 16 of 3,310 samples had more than 3 times their live data on disk. Nine were of newcomers that held nothing yet.
  Seven were of servers in the last seconds of a drain, which had dropped most of their data and were about to be wiped.
- Balance counts shards, on all servers, in the 996 samples in which a region had three servers and no copy to spare or to make up. In the other 87, a
  newcomer that is still filling pulls the mean down, and 77 are over 1.2 times it. Even then no server had over 1.15 times a third of the shards.
- An earlier hour, at 847f359, had resident memory still rising, from 122 to 142 MB, outside Go's heap. We put that down to the C allocator under
  Pebble in a build with cgo. This run had none, and much else has changed since; a build with cgo was not run again.

## Six minutes of fast churn, with a verdict

`go run ./test/churn -servers 6 -elders 1 -objects 1000 -shards 256 -rate 1500 -every 1.5s -for 6m -sample 5s`, with both builds side by side on a busy shared machine.
The figures are the lasting server's: at the end of the calm, and the medians of the three thirds of the churn.

| | `a8ac78b` | `417efe0` |
| --- | --- | --- |
| replacements; operations; failed | 127; 586,201; 0 | 114; 591,072; 0 |
| resident memory, MB | 63; 63, 62, 61 | 254; 424, 479, 565 |
| names, KB | 200; 178, 170, 173 | 713; 116, 116, 393 |
| CPU seconds in a sample | 1.24; 1.29, 1.32, 1.68 | 1.45; 1.47, 1.49, 2.27 |
| verdict | level | growing: CPU and names |

**That verdict on `417efe0` is luck.** Its names rise and fall with tombstone GC, and the machine grew busier for both builds. Two earlier runs, without the calm, passed it.
Its real defect, the vote log that multiplies, shows here only as memory of 2.2 times the calm's, under the limit of 2.5. The simulator's `TestNothingGrows` finds that defect every time.
