# Why drains of five copies missed their notice

**The problem.** At full size, [25 of 40 drains kept their 30 s notice](runs/full-size-64e18f3.md#third-series) with five copies, and all 40 with three.
[The log](runs/late-drains.md) has every drain behind this page. **Nothing here has been run at full size.**

## Where the 30 s go

A drain of five copies moves about 2.7 GB. Narrow placement gives all of it to the replacement, and the leaver is the only source. So it passes between one pair of servers.

| from | what happens |
| --- | --- |
| 0 s | The replacement joins, and the plan waits half a second. Copying begins after 1 to 2 s |
| 2 s | The controller aims to finish at 15 s, which takes 200 MB/s. The pair manages about 150, so the controller climbs to its limit and is no longer what sets the pace |
| 20 s | The leaver gives its remaining seats to stand-ins. The replacement's half-copied shards, up to 32, are thrown away |
| 21 s | The stand-ins begin again. A fifth copy's deadline was 15 s **from the swap**, so they aimed for 35 s, and copied at 10 to 30 MB/s |
| last | Each stand-in pulls from a majority, and a second handover clears its mark. The leaver then drops its copy and exits. That takes 3 to 5 s |

We could not tell how much of that limit is CPU and how much the network at full size. A megabyte cost about 5 ms at each end on the slow machines that we traced, and the replacement has less to spare as its clients arrive.

So there was a cliff at 20 s. At full size, 21 of the 25 drains that kept their notice were over in 22 s. Eleven of the 15 others had complete copies within 7.5 s of the kill, which fits a deadline of 35 s.
Three copies never met the cliff: they have 1.6 GB to move, and their stand-ins get 6 s. The second series had the same deadline and missed only 6, probably because its machines were faster.

## Attempts

We used twelve servers of one core each, with about half of a full-size server's data and a third of its load. They were 70 to 90% busy. Most drains ended before 20 s, so for some we capped the rate of copying.
A drain's fate depends on how much is left at 20 s, so the table compares by that. Each entry is one drain under load: the megabytes left at 20 s, and then the shards left at the kill, of about 220.

| build | drains that were late at 20 s | notices kept |
| --- | --- | --- |
| before | 302 → 25, 306 → 29, 372 → 28, 509 → 57, 628 → 59, 722 → 64 | 0 of 6 |
| stand-ins get 6 s, as with three copies | 232 → 5, 381 → 17 | 0 of 2 |
| 1. stand-ins get the drain's own deadline and start at once, and shards that are being copied stay with the drain | 441 → **0**, 580 → **0**, 592 → 12, 683 → 23 | 2 of 4 |
| 2. the same, but every healthy shard stays with the drain until 3 s before the kill | 659 → 2, 693 → 5, 700 → 23, 771 → 17 | 0 of 4 |

After the first attempt the stand-ins still took only 5 to 35 MB/s each, since they are busy servers, while the replacement stood idle. The second attempt keeps the replacement copying.
It moved 490 to 660 MB in the last 10 s, against 165 to 350 before.

**We chose the second** (`resignsLate` in `node/failover.go`, `finishesDrain` in `node/backfill.go`). It leaves least behind, it is simpler, and it moves a shard once.
**It kept no notice under load in these runs,** because its four drains happened to be the furthest behind: at the capped rate their bytes alone needed 27 s or more. With no load it kept three of three, one of them 616 MB behind.
We take a drain to survive about 600 MB of backlog at this scale now, against under 300. That is a copy that ends by 27 s, rather than by about 21.

**What it costs.** A leaver has 3 s to find stand-ins for those shards, and under overload that may be too little. Its kill is then an ordinary death for them.
So a shard stays only while its four other members are complete, live and answering, and it can still lose another server after the kill. Three copies are unchanged.
In the four misses above, the leaver had stopped coordinating by 28 s.

## Tried, and not kept

- **Taking half of the shards from the other member in the region.** It halved the leaver's bytes, but the receiver is as much of a limit, and the other member is taking the leaver's clients.
  Drains took 17.7 and 18.0 s, beside 18.4 and 19.4 without it, and one with it missed its notice.
- **Giving a death's backfill 45 s instead of 15 while requests queue.** Copies were complete after 25.5 s, against 17.5, in one death each. Neither failed an operation, so we measured only its cost.

## Still open

- **The failed operations.** We could not reproduce them: these runs failed 173 operations, all in one drain of the old build. At full size they came in nine bursts of 4 to 6 s.
  Seven tenths followed a death by 2 to 8 s, and a fifth were a leaver's own clients, 2 to 6 s into its drain. Each burst ended while the copying went on.
  So the cause may be the clients' move and the copying together, rather than the copying alone. Holding the rate down for those first seconds is the next thing to try.
  [Twelve servers with more load](runs/late-drains.md#twelve-servers-with-no-slack) have since failed many, but they were probably beyond their capacity, and so may not show the same thing.
- **A pair that needs over 27 s still misses.** More receivers would help only if they were idle, and cheaper copying has no single hot spot: reading the values is 40% of a sender's profile.
- The swap at 27 s probably cost two of those drains their notice, with 2 and 5 shards left, which the replacement had nearly finished. A later swap would leave too little time for the votes.
- A leaver whose clients are slow to go waits up to 5 s for them after its last shard, even if the notice ends first.

## After the event loop

On [a quarter fleet](../results/quarter-fleet.md#five-copies), three drains of eight still missed their notice. We sampled both ends of five more drains every 2 s.

**The limit is now the receiver's one writer.** In three of the drains it was 93 to 99% busy, at 150 to 230 MB/s. In the other two, on faster machines, it was under half busy.
The scheduler allowed up to 400 MB/s, and the sender's queue was short. In a profile of a calm server, nearly half of the writer's time went on fresh pages for the page cache.

A drain of five copies moves 2.6 GB, so it needs about 100 MB/s from start to end. The drains that missed got 70 to 145, in a region whose busiest machines had 15 to 30% steal.
Since those runs, a deadline also gets its rate [when turns are long](overload.md#while-servers-are-replaced). Direct I/O for copied values would avoid the fresh pages. We have not tried it.
