# Late drains with five copies

The runs behind [the journal's entry](../late-drains.md). There were twelve servers of one core each, with five copies, 512 shards, TLS, 4,000 clients in 2,000 places, and one hot object.
Each region was one eight-core virtual machine, which also ran its generator, so copies within a region did not cross a network. The machines were slow and differed: an operation cost 420 to 500 µs.

The table has every drain in order, each with 30 s of notice. They came 36 s apart, on the same machines, from builds of `159af20` in which a setting chose the variant.
*6 s* gives a drain's stand-ins the deadline that three copies have. *First* and *second* are the journal's attempts. A *cap* limits every server's rate of copying.
*Left at 20 s* counts whole shards, however much of them had been copied.

| GB to move | operations a second | variant | cap, MB/s | took, s | MB left at 20 s | MB sent after that | shards left at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.2 | 17,800 | before |  | 16.3 |  |  |  |
| 1.4 | 17,800 | before |  | 18.3 |  |  |  |
| 1.1 | 17,800 | 6 s, two sources, swap at 27 s |  | 16.3 |  |  |  |
| 1.3 | 24,400 | before |  | missed | 306 | 196 | 29 |
| 1.2 | 24,400 | before |  | 16.6 |  |  |  |
| 1.3 | 24,400 | 6 s |  | 16.7 |  |  |  |
| 1.9 | 25,400 | before |  | missed, and 173 operations failed | 628 | 286 | 59 |
| 1.7 | 25,400 | 6 s |  | missed | 232 | 202 | 5 |
| 1.7 | 25,400 | 6 s, two sources |  | missed | 381 | 266 | 17 |
| 1.8 | 25,400 | before |  | 20.5 |  |  |  |
| 1.8 | 25,400 | 6 s |  | 17.9 |  |  |  |
| 1.8 | 22,900 | first |  | 27.0 | 441 | 243 | 0 |
| 1.6 | 22,900 | first |  | 17.8 |  |  |  |
| 1.8 | 22,900 | before |  | 18.4 |  |  |  |
| 1.8 | 22,900 | before |  | 19.4 |  |  |  |
| 1.7 | 22,900 | first, two sources |  | 17.7 |  |  |  |
| 1.8 | 22,900 | first, two sources |  | 18.0 |  |  |  |
| 1.7 | none | first | 82 | 22.4 | 313 | 132 | 0 |
| 1.7 | 22,900 | first | 82 | 29.1 | 580 | 271 | 0 |
| 1.7 | 22,900 | before | 82 | missed | 372 | 208 | 28 |
| 1.8 | 22,900 | before | 75 | missed | 722 | 350 | 64 |
| 1.8 | 22,900 | first | 75 | missed | 592 | 356 | 12 |
| 1.7 | 22,900 | first | 68 | missed | 683 | 423 | 23 |
| 1.7 | 22,900 | before | 68 | missed | 509 | 221 | 57 |
| 1.8 | none | second | 82 | 23.8 | 408 | 235 | 0 |
| 1.6 | none | second | 75 | 23.1 | 290 | 176 | 0 |
| 1.7 | none | second | 68 | 27.7 | 616 | 448 | 0 |
| 1.7 | 22,900, just begun | second | 75 | missed | 771 | 658 | 17 |
| 1.8 | 22,900 | second | 82 | missed | 693 | 559 | 5 |
| 1.8 | 22,900 | second | 75 | missed | 659 | 486 | 2 |
| 1.8 | 22,900 | second | 68 | missed | 700 | 608 | 23 |
| 1.6 | 22,900 | before | 82 | missed | 302 | 165 | 25 |

Three silent deaths failed nothing. Their shards could lose another server after 1.6, 1.7 and 2.1 s, and had every copy after 22.0, 17.5 and 25.5 s. The last had a backfill that yielded to queued requests.

Histories were checked for the first six drains, the deaths, and the six drains from the 27.0 s one on, with no wrong answer. The other runs were cut short and left no history to check. No run had a read-back.

## The first miss, second by second

This is the fourth drain, in MB/s. The stand-ins took over at 20 s.

| seconds | the leaver's limit | it sent | MB left | the replacement's CPU |
| --- | --- | --- | --- | --- |
| 2 to 4 | 108 | 54 | 1,314 | 0.63 |
| 6 to 8 | 134 | 70 | 1,036 | 0.86 |
| 12 to 14 | 326 | 82 | 627 | 0.92 |
| 16 to 18 | 395 | 43 | 387 | 0.97 |
| 20 to 22 | 201 | 21 | 305 | 0.88 |
| 24 to 26 | 282 | 19 | 276 | 0.86 |
| 28 to 30 | 220 | 9 | 203 | 0.87 |

The two stand-ins' own limits were 8 to 18 MB/s from 22 s to the kill.

## Two-core servers on separate machines

This fleet's generators were too small to offer the load, so it gave only two drains, with almost none. The first sent 2.6 GB at 130 to 157 MB/s, with 1.1 to 1.2 cores in use at each end.
Its shards were gone after 19 s, and it exited after 24.8, having waited for its clients. The second took half of its shards from the other member in the region.
Its 2.4 GB were gone after about 17 s, and the leaver used 0.6 to 0.85 cores.

## Twelve servers with no slack

One pair of runs on one 32-core machine, with data in memory: twelve two-core servers, five copies, TLS, 8,000 clients in places, 200,000 objects, and 76,000 operations a second for 70 s.
That is a quarter more load for each server than at full size. A drain began at 8 s, and three servers died silently between 19 and 32 s. Two of those three and the leaver were in one region of four.

| build | failed, of 5.3 million | cores a server | another could be lost after, s | the notice | the generator late at p99, ms |
| --- | --- | --- | --- | --- | --- |
| `64e18f3` | 619,912 | 1.5 | 7.4; 5.3; 5.2 | kept | 13,074 |
| `df64802` | 324,920 | 1.4 | 2.4; 4.0; 7.7 | missed | 97 |

No answer was wrong, and no write was lost. The first run's generator fell far behind, so the pair doesn't compare the builds, and we stopped the two further pairs that were planned.
It shows that **on the last build, deaths still fail operations in a fleet that has no slack.**
