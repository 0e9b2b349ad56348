# Against etcd in one region, at `fcd8891f`

The command and the current figures are in [the results](../../results/homes.md#against-etcd-in-one-region). Times are in ms.

Commit `fcd8891f`. Three two-core servers carry 3,000 gets and 3,000 puts a second, or 3,000 swaps that each follow a get. Cells are p50 / p99. No call failed. The host stole more CPU around run 3.

| run | get | etcd's | put | etcd's | swap | etcd's |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.8 / 2.9 | 5.3 / 14.2 | 1.6 / 5.2 | 4.2 / 11.2 | 3.6 / **11.7** | 4.1 / 11.1 |
| 2 | 0.8 / 2.7 | 4.9 / 13.1 | 1.5 / 4.1 | 3.9 / 10.4 | 3.4 / 8.7 | 4.7 / 11.8 |
| 3 | 0.8 / 2.7 | 6.4 / 18.6 | 1.5 / 4.9 | 5.0 / 15.3 | 4.0 / **13.0** | 4.3 / 11.6 |
