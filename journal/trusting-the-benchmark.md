# Trusting the benchmark

Two runs of the large move at `423a2fdf` gave 3.6 and 26 times calm, and several runs of the main job stalled for seconds. A trace of slow calls put most of those stalls in the load generator.

- A virtual machine's first use of a page costs 3 to 5.5 ms for each MB, against 0.7. Each late call started a goroutine, whose stack grew into new pages, so more calls were late.
- The generator's collection took 40 to 70 ms about every 14 s. That is over 1% of a window, so it could set the worst window by itself.
- The run deleted leavers' disks from the device that all servers share. Deleting 14 GB stalled their syncs for 100 ms.

## What changed

| change | why this way |
| --- | --- |
| The generator touches room for the whole run's garbage before it starts, up to an eighth of the available memory, and collects only when that is used | It ends both of the first two causes. Turning the collector off had been tried alone and was worse, because the growing heap met new pages |
| `bench warm` touches a new machine's memory | The servers' heaps and page cache meet new pages too |
| A leaver's disk is renamed at once, and deleted after the run or when room is short | A real server's end doesn't touch another's device |
| The report puts lateness, collections, sync times, waits for a core and stolen time beside each worst window | They come from counters that `423a2fdf` has too, so both builds are explained alike |

Latency still counts from when a call was due, and no window is dropped.

**Not built: a fixed pool of workers with grown stacks, and a queue for late calls.** The collector shrinks idle stacks again, and a queue would hold calls back exactly when the servers are slow, which an open loop must not.
The ballast went: it spaced collections out, but with pages that had never been touched.

## What it gained, with the same servers

`theseus bench big-move --scale 0.1 --sample 5 --set warmup_s=6 --set events.0.at_s=8 --duration 28s`, in turn, on a quiet machine of 32 cores that had been warmed. Both ran the servers of `423a2fdf`, so **none of this is the product's gain.**

| | old generator | new |
| --- | --- | --- |
| worst 5 s from a, ms | 111, 108, 100 | 78, 95, 77 |
| the worst region's worst 5 s, over calm | 1.52, 1.78, 1.44 | 1.21, 1.45, 1.15 |
| the latest start of a call, ms | 58, 59, 53 | 22, 13, 12 |

In the second new run the host stole 16% of the worst second. The changes were not timed apart, and no run was on cold memory.

**A wrong guess:** the first room was 2,500 bytes a call. A call leaves about 2,800, and the collector can start at 70% of its limit, so each run still had one collection, in its worst window. The new table showed that at once.

## A slow disk and a headset's link

`--emulate-disk` wraps the store's file system, so checkpoints and the cleaner share the speed with commits, and the store's own count of sync time includes it.
Sleeping in the hook after each commit would have been ten lines, but would have missed both. Reads are not slowed. A build from before the flag needs `28115fee` picked onto it. `4e3c9c25` with `96da2521` is the servers and the client of `423a2fdf` under this generator.

`client_link` is played in the generator, with four goroutines for each connection. The client then can't look into its socket for unread bytes, so it is a little quicker to give a server up than on a real link.
