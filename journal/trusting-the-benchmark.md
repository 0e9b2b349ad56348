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

## A slow disk and a headset's link

`--emulate-disk` wraps the store's file system, so checkpoints and the cleaner share the speed with commits, and the store's own count of sync time includes it.
Sleeping in the hook after each commit would have been ten lines, but would have missed both. Reads are not slowed. A build from before the flag needs that one commit picked onto it.

`client_link` is played in the generator, with four goroutines for each connection. The client then can't look into its socket for unread bytes, so it is a little quicker to give a server up than on a real link.
