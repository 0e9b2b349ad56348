# Trades among rivals

**The problem.** In `market.json`, 99% of trades must complete from every region, and those at home must be seen within 50 ms at p99. The first run, of 55 s on 32 cores, completed 99.5% from the furthest region, with a p99 of 4 s. At home the p99 was 157 ms.
Smaller rooms were far worse. [The results](../results/market.md) have today's figures.

## How a trade is measured

A trade is a `Transact` on its player's bag and a random other. That is the helper that the manual offers. A commit on the versions that the watch has shown would have looked better, but would have left the helper untested.
A bag's value begins with the number of its owner's last trade, so [a frame's delay](measuring-rooms.md#a-frames-delay) needs nothing new. A trade gives up inside its function, and not by a deadline, which would make a loser look like a failed call.
Each part of the generator keeps one copy of what its appenders and followers were told of a log, and the report compares the parts.

## Three changes

Each row adds to the one before, and is one run of 25 s, with nine servers and their clients on three busy cores. Region c is 120 ms from the home a, and 80 from b.
The first two kinds of room ask of c's client about as much as one trade at a time can give, or more. In the first row a late trade still made one try before it gave up. In all of them a loser backed off from its second loss, where it now does from its fourth.

| trades that complete from c | 20 players at home in a, 40 a second | 4 with no home, 16 a second | 6 at home in a, 9 a second | a trade's p50 from a, first room |
| --- | --- | --- | --- | --- |
| before | 6% | 1% | not run | 6.9 ms |
| start from the watch; a client's own run in turn | 85% | 44% | 96% | 4.1 |
| claims | 98% | 43% | 100% | 3.8 |

**Start from the watch.** A watcher already has a state of one moment, and the commit's conditions prove whether it is current. That halves a trade: from 91 to 46 ms in b. Anything but a commit is done again from a snapshot.
A watch tells no time to live, and a function may depend on that, so an entry now says whether it has one. A client keeps values only once it has called `Transact`.

**A client's own run in turn.** We had expected the far region to lose to others. It lost to itself: two overlapping trades both read, the first commits, and the second fails. A queue once begun only grew.
With claims but without this, the second kind of room fell to 21 to 29% in the *near* regions too, as c's doomed trades kept the bags claimed.

**Claims.** [An object's turns](read-modify-write.md#turns-among-rivals) go to members. In a home every call comes through the same two, so the client must say that it has been losing. It then also knows that it needn't back off.
The price is paid at home: in the third kind of room the p99 there rose from 15 to 75 ms. So a claim is asked for only on the fourth try. We reckoned that on the second it would delay 0.3% of `market.json`'s trades at home.
Only names that the loser writes are claimed, or a reader could hold writers up. Claims only delay, so they have no model. A quarter of the simulator's transactions ask for one.

## Where the 1% goes at home

One percent of 90 s is 900 ms. We counted, in slices of 200 ms, the share of trades that headsets saw over 50 ms late. These are single runs of 16 small rooms.

| ms of all rooms' time | with a snapshot | from the watch |
| --- | --- | --- |
| a server at home is replaced | 140 | 25 |
| the far copy's is | 40 | 40 |
| one at home dies silently, and its stand-in is filled | 940 | 470 |

The death is most of it. Two rooms in three have a copy there, and until a stand-in has its seat, a second later, their quorum needs the far copy. That is 40 ms, so the rest must take under 10.
At full size, with only these changes, trades had a p99 of 51, 48 and 77 ms. In the third run most rooms stayed slow for another second. The runs in the results also have later work on the loop and on silent members.
A shorter silence than 0.8 s for a home's members would win back a third. We left it: a wrong verdict moves a third of the home's data, and hosts do stall for half a second.

We had guessed that proposals were the servers' main cost, as each repeats up to 128 outcomes. Making them is 4%. Writing to sockets is 19%, and no function of ours stands out.
