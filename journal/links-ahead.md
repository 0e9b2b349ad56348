# A link that is open before a death needs it

**The problem.** At the silent death in region b of `unplugged.json`, the slowest call of the other servers' clients took 503 to 1,378 ms, where the limit is 400. Deaths in a and c stayed near 380.

Times are in ms. Regions a and b are 40 apart, b and c 80, a and c 120. [A patch](slow-calls.patch) logs each attempt of a slow call at its client, its relay and its coordinator, and its `slow.py` prints them side by side.

## What the traces showed

Six runs on 32 cores had one silent death in b each, with TLS and 42,000 calls a second. The others' slowest calls were 463, 497, 397, 602, 427 and 483, and the dead server's clients' 476, 731, 461, 536, 489 and 492.
This put took 463:

| from | to | |
| --- | --- | --- |
| 0 | 83 | Its relay in b waits for the dead coordinator, and hands it back |
| 84 | **187** | The retry goes to the member in a, **which is 20 away** |
| 187 | 439 | That asks the member in c, and offers the value: two round trips |
| 439 | 463 | The answer goes back |

**The relay had no link to that member.** [Narrow placement](narrow-placement.md) has each server share shards with few others, and a relay otherwise talks only to its own region. TCP, TLS and the greeting take three round trips: 120 to a, and 240 to c.
The handshake also made the member look silent or late, so that further calls went to c, and dialled again. Each of the others' calls over 410 that we read had waited for such a link, or for an earlier call of its client that had.
Any death has this cost. It showed in b, which has the least slack.

A run on five cores, at a seventh of the load, showed a second cause. A put took 782:

| from | to | |
| --- | --- | --- |
| 0 | 159 | Its client gives the dead server up |
| 161 | **481** | Its new relay has had no call for that server yet, **and sends the retry there.** A retry's tag range is four times as long, and must be waited out |
| 481 | 782 | The next retry |

Later runs showed a third, which is probably the 1,378. This put, from a, took 1,360:

| from | to | |
| --- | --- | --- |
| 0 | 70 | Its coordinator, in a, loses the offer to the dead member in b, and hands it back |
| 80 | **1,007** | That coordinator's answers are all overdue, so the relay avoids it, **and sends the retry to the dead member.** It shares no shard with that, and has had no sign of the death |
| 1,017 | 1,360 | The next retry |

**Wrong guess: that a routing client's links were to blame,** as they take 300 to give up. The benchmark's clients have none.

## What was changed

- **A relay opens the link to the member that it would ask next,** when it sends a call, and at most every 10 s for each server. An idle link costs a ping every 15 s, and closes after 45.
- **A client's retry goes to a neighbour only once that has just been heard.** A busy relay has always just heard a live one. An idle one asks for a heartbeat, which adds about 5 to the retry, or 35 if the neighbour is dead.
- **A relay that finds a coordinator late asks the last member of its quorum for a heartbeat,** and avoids the coordinator only once that is due. One that leaves its own heartbeat unanswered is avoided at once, as before.
  So a server that is slow but answers keeps its calls for about 80 more.

| not chosen | |
| --- | --- |
| links between all servers | Most would never be used, and every start of a fleet would pay for their handshakes |
| links to a whole region, as for a visitor's home | The same, in a burst. With steady calls the chosen rule reaches the same servers, one at a time |
| the client names the server that it has left | It changes the wire and three clients, and lets any client cast doubt on a server |
| every retry waits for its coordinator's heartbeat | It adds 40 to each retry from b, which has no slack |

## What each gained

Each run had one silent death in b, as above, on a quiet machine of 32 cores. The second and third rows took turns, and the others ran on other machines. Cells are the slowest call of each run.

| | the others | the dead server's clients |
| --- | --- | --- |
| before | 463, 497, 397, 602, 427, 483 | 476, 731, 461, 536, 489, 492 |
| before, again | 611, 507, **1,374** | 715, 508, 476 |
| the first two changes | **1,360, 1,375, 1,475** | 458, 470, 473 |
| all three | **543**, 390, 395, **401**, 392, 397 | 463, 466, 470, 469, 462, 464 |

**The first two changes alone made the others' tail worse.** With a link open, the relay can send to the dead member, where we suppose that its dial used to fail first. The check of a neighbour was not timed by itself: only its scene in the simulator shows it.

## What is left

- **A retried write takes 385 to 400, so there is no margin.** From b that is 90 to notice, 40 to reach a, and two round trips of 125 from there.
- **A chain of hot puts took the 543.** Its first put is retried only to learn that it did nothing, and is then sent again by itself. The later ones wait, and take a fourth round trip. To merge them there would save one, in three clients. That was not built.
- **Driftline's kill in b is no better,** at 519 to 781 for its clients and 472 to 517 for the others with the first two changes, against 599 to 634 and 416 to 527 in turn.
  Its 667 clients come to only two neighbours, and the last wait 200 to 330 for a handshake. At 0.6 ms each, that is most of what those servers' spare cores can do. A region of twenty would take 35 each. The others' calls were such chains.

The change dealt the simulator's seeds afresh, and two then met faults of its oracle. One took a restore's moved tombstone for an update that nobody had made. The other counted through a log's leap of indexes, and never ended.
