# Watching

**Problem.** Watchers must get only values that a read could have returned, through every fault. The
target is 10,000 of them on a 1 KB object written 2,000 times a second: values under 250 ms old at p99,
30 a second each, and the writers' p99 within 1.25 times.

## Reads, not pushes

| option | verdict (only the last was built) |
| --- | --- |
| Replicas push what they store | A stored value may never reach a majority, and subscriptions would have to follow handovers |
| Each client polls | 300,000 quorum reads a second |
| **One loop of reads for each object on each server, fanned out** | At most 45 reads a second from a server, whatever its audience; nothing new to prove |

One read at a time gives region c only 12 values a second, so reads overlap while they keep finding
changes. A quiet object has one read that waits at the replica for up to 1.5 s. That is the price: about
one quorum read a second for each watched object on each server, and a change takes a read's round trip to show.

A slow watcher holds one pointer, to the latest event, which all watchers share. Only the 50-byte header
is encoded for each. In a profile at full size, 60% of a server's time was the `write` system call and 4% the
fan-out, so sharing the header too would gain nothing.

## Never going backward

The client checks each event against what it has seen just as it yields it. An event that is behind can't
simply be dropped: a client that keeps writing what it watches might never get one. Nor can the client
yield its own write, whose version may belong to a merged one. So it reads afresh. With that check removed,
`TestWatchesThroughKillsAndReplacements` fails on both of its objects.

## Figures

`theseus bench watch`: 12 servers with `GOMAXPROCS=2`, round trips of 40, 80 and 120 ms, and a connection
for each watcher. Ages count from the start of the write. All the clients were in one process, on a 32-core
machine with a load average of 30 to 70 from other work. Each cell is the worst region, over runs of 4 to 8 s.

| watchers | runs | age p99, ms | median events a second | writers' p99 |
| --- | --- | --- | --- | --- |
| 600 | 2 | 128, 137 | 30 | 0.93, 0.65 times |
| 2,000 | 2 | 112, 120 | 30 | 1.15, 1.05 times |
| 3,000 | 4 | 136 to 476 | 25 to 27 | 0.8 to 7.4 times |
| 10,000 | 3 | 263 to 686 | 12 to 28 | 6 to 10 times |

**The target was met at 2,000 and missed at 10,000.** In those runs the machine was out of CPU: the clients'
process took 7 to 9 cores, and no server more than 0.9 of its two. Writers in a separate process saw a p99
of 160 to 230 ms where those beside the watchers saw 540, so much of the miss is the generator's, but it
hasn't been shown that all is. On a quiet machine, ages and rates were met and the writers' p99
was not: see [the speed targets](speed-targets.md).

What else was tried:

- The first full run collapsed, with ages of 2 s and thousands of false alarms. All 10,000 watches selected on
  one context's channel. Giving each its own took the age p99 from 1,930 to 460 ms, and collecting the
  generator's garbage less often took it to 260.
- I guessed that the 25 events a second came from hot objects cooling too soon. Letting heat build up
  changed no rate at 600 or 2,000 watchers, so it was taken out. Its one run at 2,000 had the writers at
  2.2 times, which shows how noisy these ratios are.

## One record for every call

At first only the watch of one object was checked, and only against gets, writes and a place's entries. Now every reader is: [protocol.md](../docs/protocol.md#never-going-backward) has the rule.

**Views, not a table of all names.** A table would grow for ever, and couldn't order an absence without a version. A request is as new as all that was shown before it was sent,
so only what is shown while it is under way matters. A client with nothing under way remembers nothing.

**A place shows the newer state.** Dropping an overtaken change would hide an avatar from its own player for as long as it moves. Asking again for an overtaken state would never end
in a room where the player reads or creates something in each frame. So a place's view keeps the values that overtook it. `TestBusyPlace` is that room.

**A get asks again,** because an event has no time to live to give it. **An add can't,** and nor can a read between merged writes, which must not see the later ones.
With no fault, one such read in twenty was older than an event that had overtaken it. So events wait for those answers. A put's answer is only a version, and nothing waits for it.

**In TypeScript an event is checked in a task of its own.** Otherwise a call's promise, passing through more or fewer `await`s, could reach the application between the check and the delivery.

**What it costs.** While a client keeps adding to a name, or reads it between unawaited writes, its own watch of that name is up to one such write behind, and so is any batch of the place that has the name.
A place's watch subscribes afresh when an entry can't be ordered: at the first creation or deletion after its client has listed the place or read it whole,
and when a name is created that the client had found absent. A get that an event overtakes takes another round trip.
A Go client that is dialled `Unordered` checks only its watches and places.
