# A death that costs one hedge delay

**The problem.** In `unplugged.json` the slowest call took about 900 ms for a dead server's clients. For the others it took 530, or 930 if the dead server held the hot object.
The targets are 500 and 400. [An earlier try](giving-up-a-server.md) shortened the client's tag range, and only moved the time from the first group to the second.

Times are in ms. Regions a and b are 40 apart, b and c 80, a and c 120. So without b's copy a call takes 120 from a or c and 160 from b, and a retried write 240 and 280.
That leaves 220 to notice a dead server of one's own in b, and 120 to notice any other.

## What the traces showed

We logged every attempt of each slow call, at its client, its relay and its coordinator, and changed one cause at a time.

| who waited | for what | now |
| --- | --- | --- |
| a client | 100 of silence, 200 for a ping, and then a handshake | A standby is opened 30 into the ping, and its answer is the verdict |
| its writes | a tag range of 500, even after a reset | A first range ends 40 after the call is overdue |
| a write whose coordinator died | the mesh's ping, which took up to 200; in a chain, also the client's whole range | The relay asks for a heartbeat as soon as an answer is due, and hands the write back |
| a write whose offer was lost | 120 for queries to the third member, which then found the guess too low or cut off, and then a retry | It goes straight to the retry if its range has ended |
| a put whose follower had been refused | a retry that could only be void, and then a third attempt | Its retry may take a new tag |

**A standby, opened when a ping is late.** A short wait for the ping alone can't tell a dead server from a pause of the client's Wi-Fi, or from a stall of every server.
A second server can: it needs three round trips over the same link, and the ping needs one. So a false alarm costs a handshake and no move. It is tried only within the region, and at most every 3 s.

**Handing a write back.** A relay's retry must stay inside its client's range, and one that outlasts its range is cut off by any other retry in the shard. That is why a short range had cost the others 820.
The relay now retries only if 200 of the range are left. Otherwise it answers *unknown* at once, with the time at which its own attempts' ranges ended, and the client takes that as `from`.
For the members nothing changes, since that is the retry which the relay would have made. For chains there are two conditions. A follower's part of the range must not end before its predecessor's, which
`chain.pml` checks with `HAND_BACK`. And a put that is overwritten unseen must not be told a version beyond the relay's part, which `TestAChainedPutIsToldNoVersionBeyondItsRange` checks.
The relay remembers the tag that the coordinator had proposed. Without it, a retry beside a member that had just rebooted would end as unknown, where the relay's own used to succeed.

**Handshakes.** After a kill, 500 clients came to three neighbours at once, and some waited 340 for a handshake. A busy server starts only 400 a second. It now has 256 more in hand at the fast rate, and earns them back in 13 s.

## Figures

`theseus bench unplugged --secure --server-cores 2 --sample 10 --set objects=40000 --set warmup_s=8 --duration 30s`, with its deaths at 3, 14 and 25 s and disks in memory. It had 32 cores, and the builds took turns.
Each cell is the slowest call in three runs. No call failed, and no checked history had a violation. A † marks a death near which the host took over 15% of the CPU.

| | before (`9c810623`) | after |
| --- | --- | --- |
| a server of b dies silently: its clients | 919, 941, 1,064† | 463, 470, **533**† |
| the others | 518, 578, 1,101† | **478**, 399, **505**† |
| the hot object's server in c is killed: its clients | 986†, 741, 766 | 399, 386, 407 |
| the others | 1,033†, 820, 900 | 382, 380, 380 |
| its server in a dies silently: its clients | 1,612†, 915, 926 | 388, 392, 408 |
| the others | 1,946†, 927, 944 | 383, 383, 343 |
| p99 of the worst 5 s | 786†, 246, 377† | 196, 178, 176 |
| µs a call | 238†, 285, 284 | 296, 291, 290 |
| `cheap.json --calm`, 15,000 objects for 12 s: connections opened a second | 19.8†, 4.2, 4.2 | 4.2, 4.2†, 4.6† |

So a death in b is at the limit, since 280 of its 400 are the retry's two round trips. The 478 was not traced. In earlier traces, such a call was a hot put that waited for its own client's earlier call, and then took a round trip.
The build that was measured lacked only the early closing of a standby, below.

**Step by step.** These are single runs with 900 clients on five shared cores, where the seed doesn't fix the victim. Each cell is the slowest call of three deaths. The first step was not taken apart.

| | its clients | the others |
| --- | --- | --- |
| before | 903 | 1,017 |
| standby, short range, handing back, and the heartbeat | 434 | 545 |
| a put whose followers did nothing is retried whole, and the relay's range ends with its wait | 454 | 450 |
| a lost offer goes straight to the retry | 454 | 443 |

On 32 cores that build still gave 420 to 743 and 357 to 1,464. The faults under [Wrong at first](#wrong-at-first) and the handshakes were the difference.

**Stalls.** Twelve servers and 600 clients shared five crowded cores. Each cell is p99, p99.9, and connections opened a second. No call failed.

| | before | after |
| --- | --- | --- |
| one server stops for 150 in every 2 s | 169, 236; 4 | 172, 255; 16 |
| for 400 | 350, 565; 23 | **243, 414**; 38 |
| every server stops for 250 in every 4 s | 328 to 342, 414 to 434; 8 | 410 to 469, 541 to 664; 91 to 95 |
| the same, with a standby closed as soon as the first server answers | | 377 and 404, 475 and 524; 42 and 48 |

**That is the price.** When every server stalls, half of the clients begin a handshake, and hot writes outlast their short ranges. The load generator shared those cores, and its handshakes made it up to 150 late, so the servers' own part is less than these show.
A write that is handed back also crosses its client's link twice, where the relay used to retry it. The benchmark's clients have no such link.

## What is left

- A routing client's links get no standby, so it still takes 300 to give one up. Its other links could be the witness. That was weighed and not built: it would save about 150, but cheap machines freeze for that long all day, and a link that is given up takes many calls with it.
- A hot put [must wait for its own client's earlier read](order-of-calls.md#a-put-behind-its-own-clients-read).

## Options that were not built

| option | |
| --- | --- |
| a standby connection at all times | It doubles 40,000 connections, to save one handshake |
| a promise for each write, so that a retry needn't wait for the range | A range no longer than the time to notice a death costs nothing to wait out. The promise would have to outlive restarts and handovers, and six rules rely on a new tag being above `from` |
| a retry that carries its offer with the inquiry | It would save 120. But its vote is cast before phase 1, so a third attempt that sees one vote for each of two tags can't choose, as in Fast Paxos |
| a hedge that offers the same guess again | A cold write would take 240 and not 370. A busy object's guess is too low by then, and those writes set the maximum |
| holding new writes back while a ping is out | It would delay a third of the writes that are made beside a slow call, by a round trip |

## Wrong at first

- **Cautions of 15 s.** One standby, or one range that ran out, switched the quick path off for 15 s. A hiccup before a death then left 54 calls over 490. Both now last 3 s.
- **A retry made its coordinator look late,** as it takes two round trips. With the survivor late and the dead server late too, the relay chose the nearer, which was dead, and that cost a second.
- **The round trip was measured once,** 3 s after connecting, and in the benchmark that is during the preload. It put some standbys off by 100. It is now measured whenever the connection's age has doubled.
- **The model's first counterexample was its own.** It let a follower's retry miss a put that had succeeded before the follower began.

## A server that hears no peer

It answers pings, so its clients left only when nothing had succeeded for 1.5 s. It is now impaired once two peers owe it an answer and none has been heard for 300 ms. A client moves only if the next server is well.
This comes from `f371c098`, where it took the slowest call from 3,314, 2,497 and 2,064 to 761, 1,032 and 763.
