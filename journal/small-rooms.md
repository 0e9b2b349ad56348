# Many small rooms

**The problem.** `lobbies.json` has 32,000 pose puts a second in 100 rooms with homes, beside 10,000 other calls. It overloaded nine servers on a quiet machine of 32 cores:
310 to 380 µs of server CPU a call, 9 cores for the generator, and poses over 200 ms late at p99, against an aim of 50. The changes here save a few percent, and **probably don't close that gap.** The full size was not run again.

**A fifth of the calls are relayed because the workload says so.** Two in three of the other calls come to a server that lacks their shard, and one player in 16 is a visitor.
That makes (6,667 + 2,000) / 42,000, or 20.6%. With rooms alone, 6.4% were relayed.

## The profile

Samples are from `perf`, before any change, with almost no other calls. Everything here ran on seven cores of a very busy machine, whose disk was shared too. Rows overlap.

| share of the servers' CPU | 640 puts a second a server | 3,200, and overloaded |
| --- | --- | --- |
| in system calls | 50% | 28% |
| the event loop, which is one thread | 63% | 54% |
| writing to sockets | 15% | 13% |
| reading from them | 4% | 3% |
| Go's scheduler | 14% | 11% |
| the loop's rests and polls | 8% | 1% |
| commits | 14% | 4% |
| peers' messages | 15% | 21% |
| what follows a sync | 5% | 9% |
| starting calls, and requests for changes | 5% | 8% |
| the places' goroutines | 5% | 8% |
| allocation | 4% | 5% |

No function of ours stands out. Much of the cost is for each turn and each sync, and a server with time to spare [takes more turns](near-peers.md). So a put cost 735 µs in the first run and 352 in the second.

A put took about 10 messages between servers, where 4 would do:

| messages for a put | before | now |
| --- | --- | --- |
| offer, accept, the acceptor's vote, and the value to the far copy | 4 | 4 |
| the acceptor's read for its watchers, or now the coordinator's vote | 2.6 | 1.1 |
| asking the far copy whether it has the write, and its answers | 2.2 | 2.2 |
| the visitor's server following the room | 1.1 | 0.5 |

Acknowledgements of events are too few to matter: one for each quarter of a window.
In the generator, at the lighter load, reading frames took 30%, the watch's own goroutine 14%, a put 10%, writing frames 9%, the scheduler 10%, and checking events 6%. Each put is delivered 16 times, so events cost more than puts. The Go client was not changed.

## The roofline

This is an estimate. A put needs a read and a write for its client. Sixteen watchers with 67 batches a second add 3.3 writes for each of the room's 320 puts.
A write to a socket cost about 10 µs here, since on loopback it includes the receiver's side, and a read half of that. So clients' sockets come to 50 µs.
Four messages, three copies and 16 entries might take 30 µs more, and turns and syncs 20 if ten puts share each. That is about **100 µs a put,** or 3.2 cores in all. We are at four times that.

## What each change gains

The rooms all have one home, so three servers do most of the work, and the six others' idle cost is counted too. Cells are ranges of runs of 5 s, taken in turn with the baseline's: six of that with 16 rooms, and three of all else.
Every run passed its checks. [The patch](small-rooms.patch) has a switch for each row.

| 16 rooms, 5,120 puts a second | µs a call | allocations | poses' p99, ms |
| --- | --- | --- | --- |
| before | 745–778 | 124–127 | 49–90 |
| **votes for the acceptor** | 746–753 | 121–122 | 67–105 |
| **following every 15 ms** | 683–697 | 105–107 | 43–50 |
| **both** | 701–718 | 100–103 | 37–67 |
| a room's clients all on one copy, alone | 733–745 | 107–112 | 53–71 |
| both, and the far copy's messages held for 10 ms | 652–661 | 100–104 | 50–96 |
| the same, with one copy and rests of 500 µs | 592–662 | 89–96 | 45–52 |

| 30 rooms, 9,600 puts a second | µs a call | allocations | poses' p50, ms | p99 |
| --- | --- | --- | --- | --- |
| before | 414–422 | 112–118 | 53–99 | 136–236 |
| following every 15 ms | 405–416 | 94–96 | 66–80 | 153–195 |
| **both** | 399–409 | 90–91 | 49–51 | 123–132 |

**Votes for the acceptor.** A room's clients sit on both copies at home, and the one that accepts an offer [read every version](live-rooms.md#hearing-of-a-write-as-it-ends). Its verdict now asks the coordinator to say when it holds the version.
The rule for passing a version on is unchanged. Votes that were 20 ms late also caused reads, just when the servers were behind, so a copy at home now waits for up to 100 ms while they are still to come.
If a vote is lost, or its sender dies, that change is up to 80 ms later than before. This saves no CPU that we could measure. It is kept for the delays at the higher load, though its three runs alone at the lighter load had a worse p99 than their neighbours.

**Following every 15 ms.** A place asked for changes every 5 ms, and then gathered them for 12.5. If no watcher takes over 33 changes a second, one request every 15 ms now does both. Faster watchers need the old pace, or two frames would merge.

**Holding the far copy's messages** was left out. It would slow a shard that needs its far copy for a quorum, it has had no fault test, and it should gain less where other traffic wakes those servers anyway.

## Wrong guesses

- That fewer messages would mean less CPU. The messages of a turn share a system call, and time that is saved goes on more turns.
- That two clusters side by side would share the machine's noise. Two of one build agreed within 3%, but other pairs differed by up to 20%, either way: whichever got less of the cores batched more, and looked cheaper.
  Earlier runs in turn, while the machine was busier, ranged from 544 to 682 µs for one build, and showed nothing.

## What is left, best first

Gains are guesses, but for those in the table.

1. **Fewer turns and syncs when there is plenty to batch.** They are over a third of the CPU at the lighter load. A room can spare a millisecond, but a swap can't, so go by the rate of writes.
2. **Fewer batches for slow watchers.** A gap of 25 ms at 20 Hz saves two in five of the events' frames, at both ends, and adds up to 10 ms. It is the only large saving for clients.
3. **Let the far copy's messages wait for company** while the home has a healthy majority: 8% above.
4. **Let the far copy confirm a shard's writes together.** That saves two messages of eight, and 2% in `advanceRegions`. Simply leaving the question out saved a sixth of the bytes between regions.
5. **Run a place on the event loop,** with the copy pushing to it. That saves a trip through the router and two hand-offs for each batch, perhaps 10%, but moves work to the one thread.
6. **Gather a small room on one copy.** It saves a tenth of the allocations and 1% of the CPU. Two servers that disagree about the holder must not send a client to and fro.
7. **Ask for votes between regions too.** The wait for them must then follow the round trip.
