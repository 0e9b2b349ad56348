# The cost of a call

**The problem.** A call of `three-servers` costs 2.4 times the CPU of a program that does only the unavoidable work. The aim was 1.6, by working on batches. **It was missed: no change here moved the CPU by more than the noise.**

## Where it goes

`perf record -e cpu-clock -g` of all servers, with TLS and data in tmpfs, on five cores of a shared Xeon. A sample counts for the nearest package of ours.

| % | three servers, 5,000 calls a second each: 148 µs | nine servers, 8,000 calls a second in one region, two thirds relayed: 328 µs |
| --- | --- | --- |
| the kernel, for sockets and the loop's waits | 18 | 27 |
| TLS, of which AES is under half | 11 | 10 |
| the store, and the kernel for it | 15 | 11 |
| Go's scheduler, mostly to wake the store's writer | 8 | 10 |
| the register; the node; the rest of the core | 10; 8; 5 | 5; 6; 3 |
| the loop, the mesh and the codec | 10 | 14 |
| the frontend, tokens, the engine and the server | 9 | 8 |

**There are no batches to work on.** At 5,000 calls a second a turn has two or three calls. Among Driftline's sixty servers a link has a message in about one turn of five.
So one message for a turn's reads to one peer would nearly always have one read. Frames for a peer already share a system call and a TLS record, and decoding them is 2% of the CPU.

## What was tried

Figures are µs a call at 5,000 a second, in three runs on a quiet 32-core EPYC ([the method](two-loops.md#method)), unless they say otherwise.

| change | by itself | |
| --- | --- | --- |
| **The parts that keep a value share one buffer.** A put was copied for the engine's queue, the router's call, the write, the object and the store. A loaded value was copied once more | 178, 157, 159 against 177, 157, 159. The profile had promised 2% | Kept. It replaces the register's own way to lend a buffer to readers, and a put under way takes one buffer where it took up to four |
| **A turn's reads of one object are one read** | See below | Kept |
| The writer always waits out the gap between commits, and not only when the next is ready | 155, 138, 148 against 178, 157, 159. But p99 was 52, 54, 49 ms against 50, 50, 49 | Not kept. It would speed up only disks whose syncs take no time, and writes set the p99 |
| The writer waits on a futex of its own ([patch](writers-bell.patch)) | On the Xeon, 152 and 155 against 157 and 148. Context switches fell from 0.93 to 0.84 a call | Not kept. *Wrong guess:* that the scheduler's 8% would go. Half did, and the futex took that |
| The three closures of a call are reused | They are 0.5% of the CPU, and about a seventh of the garbage | Not built |
| No state for a read of an object at rest | The object, the operation and their timers are about 5%, and we estimate that two reads in three find their object at rest. Any other message for that name would have to turn the pending read into an operation | Not built: 3% is too little for a second way to read |

## Sharing a relay's reads

| option | |
| --- | --- |
| Join the read that is under way | Wrong: it may have missed a write that ended before the caller began |
| Wait until that read ends, and share the next | It adds up to a round trip |
| Space a relay's reads of an object 1 ms apart, as a coordinator does | Driftline's hottest objects get 70 to 120 reads a second at each relay. A tenth of those would wait, and few would find company |
| **Share among the reads that arrive for the same turn** | Chosen. Nobody waits, and it needs no timer or state. Turns lengthen with the load, so it shares most when that is needed |

With 20,000 reads a second of one 4 KB object, at two servers of one region, a call took 57, 42 and 48 µs with it, and 66, 58 and 49 without, in turn on the busy Xeon. p99 showed no change.
It does almost nothing for Driftline, and is for a crowd that polls one object. Reads share only if they have the same known version and nearly the same time limit, and not in a space with transactions, where each has a payer.

## What would make a relay's hop cheaper

A relayed read is four messages between servers, and each costs a write, a read and a TLS record. It could be three: the relay asks the far member, which passes its vote to the near one, which answers the relay.
The vote is cast after the read began, so it counts if both members are in the same installed view. That would save a fifth of a read's socket calls, and one hop's wait.
It needs a way to know that both members are new enough, and the relay would have to hedge round the far member itself.

[A prototype](three-legs.patch) answers with no state if both members hold the same tag, and otherwise starts an ordinary read. It ignores older servers, admission, expiry and homes.
On nine servers of the busy Xeon, in one pair of runs, a call took 457 µs against 477, and **a read's p99 was 83 ms against 47:** a read that meets a write pays a second round trip.
A real one must give the far member's vote to an ordinary read, and have the far member send a value that is new.
