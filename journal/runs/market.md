# Earlier runs of the market

The method, the targets and the current figures are in [the results](../../results/market.md). The table is of `8f1d1a12`, which missed the target at home once, and met the others.

| run | stolen, s | at home: trades' delay, p50 / p99 | entries' | no home: a trade's commit, p50 | p99 | an append's p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 23 | 8 / **58** | 8 / **52** | 49 / 50 / 90 | 108 / 93 / 116 | 49 / 50 / 90 | 133 / 92 / 111 |
| 2 | 16 | 8 / 43 | 8 / 41 | 49 / 49 / 89 | 100 / 91 / 111 | 49 / 49 / 90 | 139 / 88 / 104 |
| 3 | 1 | 8 / 46 | 7 / 45 | 48 / 49 / 89 | 74 / 81 / 109 | 48 / 49 / 90 | 70 / 71 / 104 |

The p99 at home has little room, since [the death alone takes most of the 1%](../trading.md#where-the-1-goes-at-home). A visitor 120 ms from the home needed 1.7 commits for a trade, and 1.2 s at p99. A call cost the servers 2.4 ms of CPU, with its twenty deliveries.

Two more runs, at `17dbd7d1`, met all of the first five targets, with 8 and 4 s stolen. At home, trades were seen within 33 and 45 at p99, and entries within 31 and 41.
With no home, a trade's commit took 48 / 49 / 89 at p50, and at most 90 / 88 / 105 at p99. Both warned that mean memory rose, from 130 to about 180 MB.

Three further runs of that code, with no cores pinned, **missed the target at home once,** and met the other four. With 79, 8 and 3 s stolen, trades were seen within **60**, 37 and 38 at p99, and entries within **53**, 35 and 35. Memory rose as before.
