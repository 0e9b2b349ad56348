# Who holds a far copy's seat

## The problem

A member lost its seat if a majority found it silent, or if it found itself sick beside healthy neighbours. Both rules assume that calls go around a bad member meanwhile.
Under `--survive region` they can't. An outside tester stopped every write for good with [a slow disk](bugs/slow-far-copy-never-replaced.md), [a wrong MTU](bugs/far-copy-stays-behind-bad-link.md), [a drain](bugs/far-copy-not-replaced.md) and [a move](bugs/move-gets-no-far-stand-in.md), each beside a server that could have taken the seat.

## The rule

A far copy is judged by whether it confirms writes (`node/farseat.go`). Each member at home times one write at a time in each shard, with a wait of its own. The client's wait would not do, as it may end before any verdict.

| the far copy | has |
| --- | --- |
| sends nothing while a client waits | 0.25 s and a round trip |
| answers, under `--survive region` | 3 s |
| answers, under `--survive zone` | 10 s |

| option | verdict |
| --- | --- |
| Let the plan evict a sick server across regions | It covers the disk alone. A bad link between two regions makes nobody sick, and a planned move copies everything before writes resume |
| Have a majority agree on the verdict | Only the coordinator has a write waiting. The others have nothing to say |
| **One member's word, and a candidate that proves itself** | Chosen. The candidate must answer a large probe that was sent after the fault began. So a member whose own link is bad, or a home that is cut off, moves nothing |
| A second far copy | It would hide a death altogether. With three copies it leaves the home no majority, so it is another layout. Not built |

A stand-in's backfill can fill the very link that was too thin, and each new stand-in would begin it again. So the time doubles for each server that has had the seat since it last had a complete copy.

A sick server was at first no candidate at all. Seed 41000019084 then stopped a shard's writes for 30 s beside the only spare, which was on probation and would have done.
Where writes wait for the far copy, a sick server is now invited if no healthy one has proved itself within 2 s of the verdict (`TestAFarCopyIsReplacedThoughTheOnlySpareIsSick`).

## Coming back

A swap alone only makes the fault periodic. The voted-out server reclaims its seat, or the plan returns it to the usual region, whose newcomer warms from the stand-in and never uses the bad link. Two rules stop that (`node/farreturn.go`), and each has a scene that fails without it.

- A server displaces a working far copy only after it has exchanged a large probe with each healthy member at home. If it can't, it says that it is stranded, and the plan leaves it out.
- A region whose disks are all slow passes that test, and nobody in it is sick. So a second loss of the seat costs a wait of 10 s, which doubles up to ten minutes. Writes there still stall once for each return.

## A death

These are the slowest writes in the simulator, of ten runs each, with a write every 50 ms. A dark region gave the same as a death.

| round trip, ms | 10 | 40 | 100 | 200 |
| --- | --- | --- | --- | --- |
| a death | 525 | 550 | 865 | 1,470 |
| a crash, with a start 0.3 s later | 575 | 555 | 665 | 965 |

A shorter wait would take one retransmission by TCP for a death. The simulator's links open at no cost, so a real stand-in to which there is none may need a few round trips more.

**The cost** is that a pause of 0.3 s, and not 0.8 s, now moves the seats that have a write waiting, once a minute at most for each server. Each write that is timed costs one more entry in a list, and no message. Neither was measured.

## Regions on disk

Gossip has the regions of running servers only, so the plan guessed, and [brought far copies home](bugs/newcomer-brings-far-copy-home.md). Never guessing is not enough: after a restart of a whole cluster of one region, a dead neighbour would be waited for like a far copy.
Regions in every view would have changed most messages. The cluster config is saved and given to newcomers already, so it has a list. That costs each server one sync for each new member. An older disk has no list, and makes one from gossip.
The plan has it in a field of its own. Taking it for what gossip has said would have changed how long newcomers wait in clusters without homes.

## Checks

About one ordinary seed in seven now has homes, with every fault of the others (`sim/farseats.go`). Its writes must succeed once a majority is healthy, and any sound server of a second region. At its end the far copy ceases to confirm, and a write must succeed all the same.

Of the first 5,000 such seeds, six failed, all through the oracle. It did not know that an orphan is sifted (three), or that an empty one keeps nothing. It forgot a place's versions on a far disk that had gone back, and once it spoiled a member that was about to be at home.
