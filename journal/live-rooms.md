# Watching a live room

## The problem

Tried as a game would use it, a watch was late, and costly on a headset's link. An event came 81 ms after a put that took 41, because each change was only a hint, and was then read.
On 2 Mbit/s beside a busy 64 KB object, a ball was 1 to 2 s old, and behind a relay that buffers up to 22 s, with puts timing out. Six joins in ten downloaded the room twice. A 48-byte pose cost 110 bytes.

The figures below are single runs on four cores of a busy, shared machine. The changes were built together. Each has a measure of its own, but none was run with the others off.
The options that lost were argued, not built.

## Hearing of a write as it ends

| option | verdict |
| --- | --- |
| Pass on whatever the copy has synced | Wrong: a later read may miss it. 50 of 202 seeds catch it |
| Pass on a write when its writer is answered | Wrong: a quorum may hold only a higher tag, and a retry can then write the value again (`HIGHER_COUNTS` in `spec/feed.pml`). It also helps only at the coordinator |
| Run a read's second phase without its query | The first plan. A newcomer that warmed from the only holder of a guess then makes up a majority for it, after a retry has passed the guess over. `ANY_VIEW` is the same trap |
| **A quorum has said, in one view, that it holds that very version** | Chosen. Those are the answers of a read. It needs no message of its own |

The coordinator and the last copy overhear that much. The member that accepts an offer doesn't, so it reads a busy object itself, once for all its followers. A name's first version is
still read by the watching server, which can't otherwise tell it from one that is older than a collected tombstone. So is a value of over 256 KB.

One request for changes at a time gives a server in another region only a batch for each round trip. So the copy keeps each follower's position, and up to 32 requests are under way.
A lost answer is made up for by the check against a quorum, as a write that the copy has missed is.

| writer and watcher in | floor, ms | a put: delay p50/p99 | seen a second | an owner's put | seen a second |
| --- | --- | --- | --- | --- | --- |
| a | 40 | 44/52 | 61.8 | 90/102 | 61.5 |
| b | 40 | 44/52 | 61.8 | 90/105 | 61.2 |
| c | 80 | 84/91 | 61.7 | 170/180 | 61.3 |

The rates also need puts to overlap, which is another change. Two planted bugs, a vote from another view and the old majority alone in a joint view, failed none of 500 seeds. The model and a direct test in `core/feed` have them instead.

## The rate is for each object

A rate of batches was the obvious meaning. But at 20 a second it alone makes a pose up to 50 ms late. So a change waits only if its own object is over the rate, or for up to 12.5 ms for company.
A limit of just the writer's rate never makes up a delay, so it has 3% of slack. Watchers with one rate share their batches, which are encoded once. With transactions, only whole batches can be held back.

## Little in flight

A small socket buffer does nothing about a relay's, so clients acknowledge events. A fixed window is either too slow for a long link or too deep for a thin one. This one is sized to queue for 75 ms, or a round trip.
It is ignored while a slow upload keeps the acknowledgements back. A large event goes in parts, between which go answers and small changes.
On 2 Mbit/s through a relay, the ball was 81 to 159 ms old in nine samples, and puts took 122 to 146 ms. A link that suddenly slows still has one window in flight.

## Resuming

A cursor means nothing to another server, and can't tell of a delete whose tombstone has gone. Names and versions would be as large as a room of small objects. So the client sends eight bytes for each version that it holds,
from a random seed, and gets a bit back. Ten joins of a 1,311 KB room each downloaded 1,324 or 1,325 KB, three of them with a move.

## Bytes

Names become numbers, and one checksum stands for all the writers' own. A version has 14 random bytes, which stay. A pose is 66 or 67 bytes, and a frame adds about 35.
Measured in all, at 30 Hz: 67.2 bytes a pose with 50 writers, 71.2 with 16, and 102 with one.

## A crowd

With 30 headsets at home, poses were seen 29.9 times a second, 22 ms late at the median and 45 at p99. The ball, which changes hands every 2 s, was seen 54.7 times, 34 and 84 ms late.
With 200, nine servers and the clients used up the four cores, and poses were seen 8 times a second. On 17 shared cores, `plaza` delivered 1.2 million events a second through three replacements, with no failure and no freeze over 306 ms.
Headsets saw 29.7 poses a second, 28 ms late at the median and 83 at p99, and 53.0 balls, 42 and 144 ms late. That misses the aims of 50 ms and 54 balls. The writes alone took 14 and 63 ms.

## The example

The plaza's space is made on the page's first visit. Making it as `theseus dev` starts would give every new cluster a second space, and one more way not to start.
The thrower owns the ball until it stops, and writes every frame, so nobody else can catch it as it rolls. The page no longer glides between updates.
In one throw, on three cores of a busy machine, Chromium tabs in a, b and c moved the ball 58, 59 and 60 times in its first second. Their writes took 8, 45 and 126 ms at the median.
