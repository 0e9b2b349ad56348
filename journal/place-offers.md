# A place's sequencer votes after its clock is checked

**The problem.** A place's sequencer has its versions cached, so it decides its own server's updates before it has heard from anybody. If its clocks have just stopped, it
[gives a short life](bugs/wrong-timer-moves-expiry.md) or [finds a lapsed object](bugs/stopped-sequencer-finds-lapsed-object.md). Once that is on its disk, a later sequencer must adopt it.
`4dc5a2ef` had a write with a time to live ask the nearest server first. That left the second bug, and doubled such a write at a server that is alone in its region.

**The design** (`update/dating.go`). Such a proposal goes out at once as an `Offer`, which is not the sequencer's vote. A member accepts it if its date is under a second old.
The sequencer votes after the first answer that the proposal has caused, unless the stamp before it shows a stop. Then it gives the ballot up. Its sync now runs beside the members', so these writes take one sync less than others.
It applies to updates that the sequencer's own server relays, and that give a time to live, append to a log, or find a live object that has one. An owner's put is one only if the owned object itself expires.

| choice | why |
| --- | --- |
| `clockcheck.go` stays, but beside the call and not before it | The plan was to delete it, and let a member's vote be the check. But other members learn of a commit by the sequencer's vote. In a spread shard they would have waited a round trip between regions for it, where a neighbour answers in a millisecond. One question now serves all the places of a turn |
| A member keeps an old offer in memory, and doesn't decline it | It can't tell a stop from a slow link. Under steady load on such a link every offer would be declined, so each value would be sent twice. The sequencer's vote makes a `Propose` of what is kept |
| A later proposal waits too, and carries the earliest unchecked date | It includes the earlier one. A pong may set the clock right between the two |
| The far copy of a shard that survives a region gets no offer | [Blind ballots](../internal/core/update/blind.go) assume that it has no proposal which the whole home lacks. It costs these writes a round trip at home |
| Every message of a place says whether its sender takes offers | `423a2fdf` would count a flagged `Propose` as a vote, and ignores a new kind. Such a member gets a `Propose` after the vote |

Not built:

| option | why not |
| --- | --- |
| Store the proposal at once, marked as no vote yet | After a crash its owner can't tell whether it had been counted. And proposals travel by anti-entropy, without their marks |
| Send every proposal as an offer | It would save every commit a sync, for two more messages. It was not measured, and it would spread the cost below to all writes |

## What it costs

[A small program](runs/place-offers-probe.go.txt) ran real servers on three crowded cores, with regions 40, 80 and 120 ms apart, 1 ms within a region, and syncs of 1 ms. One client at the sequencer writes 48 bytes, about 11 ms after each answer.
Another puts with no expiry through a second member. Each cell has the medians of three runs of 3 s, in ms, taken in turn.

| servers, and the space | call | `d2bf2791` | asking first | offers |
| --- | --- | --- | --- | --- |
| nine, with a home | put with a time to live | 4.5, 4.9, 4.8 | 6.3, 7.8, 6.3 | 3.9, 4.8, 3.7 |
| | swap of an object that expires | 4.9, 4.6, 5.2 | 4.6, 5.8, 4.9 | 3.7, 4.8, 3.9 |
| | the other member's put, beside those swaps | 5.2, 4.9, 5.4 | 4.8, 6.1, 5.4 | 5.2, 6.7, 5.5 |
| nine, surviving a region | put with a time to live | 44.9, 44.9, 47.3 | 46.4, 48.4, 48.8 | 46.0, 45.7, 45.4 |
| | swap | 44.6, 44.8, 46.6 | 46.1, 45.2, 45.3 | 45.9, 46.5, 45.3 |
| nine, spread | put with a time to live | 43.5, 43.5, 43.9 | 45.8, 45.3, 44.9 | 42.5, 43.0, 43.0 |
| | swap | 43.9, 43.8, 43.9 | 44.2, 44.9, 44.1 | 42.9, 42.7, 43.0 |
| | the other member's put | 43.8, 43.6, 44.0 | 44.5, 44.9, 43.9 | 45.5, 44.0, 45.3 |
| three, one to a region | put with a time to live | 43.8, 44.1, 44.0 | **84.5, 84.0, 86.9** | 43.4, 42.8, 42.6 |
| | swap | 44.0, 44.2, 44.4 | 44.7, 43.7, 44.2 | 42.9, 43.4, 42.8 |
| | the other member's put | 43.8, 44.2, 44.4 | 45.4, 43.6, 44.1 | **48.2, 52.1, 53.2** |
| | its p90 | 44.6, 47.0, 49.1 | 48.7, 44.5, 46.3 | **76.6, 70.7, 75.6** |

The benchmark, cut down to fit the same three cores, ran for 8 s with no events, three times each in turn. Appends are dated, so they go as offers.

| workload | measure | `d2bf2791` | asking first | offers |
| --- | --- | --- | --- | --- |
| `market`, 250 appends a second in five rooms | commit p50 at a home | | 5.9, 5.9, 6.0 | 3.6, 3.5, 3.6 |
| | its p99 | | 10.8, 10.2, 10.8 | 8.5, 7.0, 9.7 |
| | commit p50, surviving a region | | 45.1, 45.1, 45.3 | 42.8, 42.5, 42.8 |
| | CPU for each call, in µs, mostly of idle servers | | 4,278, 4,557, 4,678 | 4,782, 4,600, 4,790 |
| `plaza`, 22 headsets | write p50 | 4.0, 4.1, 4.4 | 4.0, 4.1, 4.0 | 4.0, 4.1, 4.0 |
| | the ball's delay, p50 | 17.8, 17.3, 18.0 | 16.5, 17.9, 17.7 | 17.3, 17.0, 16.9 |

`plaza` is only a control: it makes no offer, as its space has no transactions. Neither was run at full size, or on a quiet machine.

**A sequencer that is alone in its region** hears nobody for a round trip between regions. Its own clients don't wait for that, but other members do:
their writes to that place, and their watchers, wait for its vote on any such proposal ahead of them. That is up to one round trip, and only while it has such writes.
We see no way round. Whatever is ordered after an unchecked write needs that write on a quorum, and the sequencer's copy can't count any sooner. A second server in the region ends it.
For the same reason, a shard that survives a region takes two trips abroad for such a write while its sequencer has no running neighbour.

An offer also costs up to four small messages: the vote to two members, and a share of the question and its answer.

## Whether the checks of dates fail honest writes

Three real servers, one to a region, took puts, adds and puts in a place through each server. Half had a time to live, and each call had 10 s. The builds were `d2bf2791`, `4dc5a2ef`'s successor, and offers.

| condition | calls that failed | what else |
| --- | --- | --- |
| One, two or all servers send 1.1 to 1.3 s late | none, in any build | With two slow, 52 plain puts with a time to live ended at `d2bf2791`, and 41 and 42 since. In a place it was 54, 22 and 36: an old offer takes a second round trip |
| One server is frozen three quarters of the time, for up to 1.5 s | none | |
| All three are | refusals in every build, from 7 to 138 of a kind | **7 and 6 adds with a time to live ended as unknown,** beside 151 and 173 that succeeded. None did at `d2bf2791`, beside 214. One run each; [longer ones](#unknown-adds-on-frozen-servers) differ |
| 9,000 callers overload them | about three in four are refused, in every build, with or without a time to live | No outcome was unknown. Two runs each |
| One or two servers are of `423a2fdf`, beside offers | none, calm or with slow links. Three refusals in 6,700 calls beside a frozen server | A write in a place waits for the check if the members are old: its median rose from 46 to 83 ms |

## Unknown adds on frozen servers

The row with three frozen servers was run again with more logging, on crowded cores. Each cell has the adds with a time to live that ended as unknown, and all such adds.

| build | runs of 60 s | of 40 s |
| --- | --- | --- |
| `d2bf2791` | 0 of 593, 4 of 469, 4 of 484 | |
| `0073fbb3` | 2 of 543, 3 of 466 | 4 of 307 |

So the older build has them too, and 4% did not recur. But there, four or five kinds of call had four each, as if one server had stalled. In the newer build only these adds did, so a cause of their own is likely.
Each had waited out its caller's 10 s. No answer was withdrawn as misdated (`overtaken.go`), and no relay ended an add as refused. In the two that a relay ended, it had held them until their deadlines.
Why they wait was not traced. The first guess, a late beat that puts the time in doubt after the read, is neither shown nor ruled out.

## Tests

`spec/offer.pml` has 1,869 states and six planted bugs. The scenes are in `stoppedclocks_test.go` and `placeoffers_test.go`, and ten bugs are planted in the code.
The oracle of places now fails a vote that isn't synced. One seed in ten with places makes an offer, so we also ran 1,500 such seeds with a build that offers two proposals in three, whatever they hold.

The first soak found a leak: a question that was never answered stayed until the next one.
The bug's own scene was weak at first. While the sequencer is stopped, the other members prepare ballots to delete the lock, and so outbid its proposal. It now also plays with members that haven't learned of the lock.
