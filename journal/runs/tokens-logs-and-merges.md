# Testing tokens, logs and merged calls

A tester who wrote none of the features ran real servers in network namespaces, with emulated delays, on three cores of a busy machine. Each build was tried as it was merged, from `64cf5cc6` on.
Most runs took one or two minutes, so they show that the common cases hold, and say little of rare races. The scripts are not in the repository.

## The record

Six players with tokens traded gold with a floor of zero, and each trade appended to a ledger. They did so through the Go client, under `Idempotency-Key`s and with browsers' tickets, and repeated some at other servers.
A checker replayed each ledger against every receipt, balance, writer, follower and snapshot. Beside that ran registers, watches, listings, a counter and locks with a time to live.
Later runs added owners, unawaited calls, rounds of `Update` and Redis pipelines. The spaces were the default one, a spread one with transactions, and one with a home.

| faults | lost data or a wrong answer |
| --- | --- |
| kills, pauses, cuts, slow disks, drains and silent deaths | none |
| disks filled from outside to their last bytes, with kills while full | none. A server that has no room exits, says why, and starts again once it has some |
| all servers killed, and most or all rebooted | none |
| one server's two clocks stopped for 1 to 8 s, by a build with a patched Go runtime | none: no lock had two holders, or was shown after its time. Clusters had five servers at most |
| two servers with room for few names, which shed their shards under load | none |
| a server frozen for 60% or 75% of the time, in a region with 450 more clients | none, and none of their 39,133 pairs of calls failed |

One run lost a majority because the script killed two servers together: it had trusted `settled` just after the first death. Those shards refused calls, as they should.

## Aimed tests

| what | result |
| --- | --- |
| 102 HTTP writes with ids, each repeated four times after a recovery | None counted twice. [Two were answered as applied, and were lost](../bugs/key-vouches-for-lost-write.md). Fixed |
| Backups while a server of `423a2fdf` came and went | 15 were restored, and each had an entry for every add. Most others were refused, with the reason |
| A former owner with rights by verb sent 60,000 random calls: raw frames with chains and withdrawals, HTTP and Redis | Nothing was forged, erased or overspent |
| A player who may own an object, and doesn't, sent three stale swaps a second | **The owner's rate fell to between a third and a half,** as each gave its member a turn. Fixed in `68de4518`. A former owner's put was also *denied*, in place of `ErrNotOwner`. Fixed |
| A revoked player, with open streams, a `MULTI` and a half-sent put; through pauses, cuts, restarts, a recovery and restores | Streams ended within 1.1 s, and no write landed. **In a home that was cut off, only the revoking server refused her.** Fixed in `acba4df2` |
| 15 deletes and replacements of a prefix against a model, most with the command or a server killed | Exact, and nothing else changed. The dry run listed unchanged objects. Fixed |
| 10,590 random Redis pipelines on one key, against the same commands one at a time, under six kinds of token | The same answers, values and expiries |
| Eight rivals' pipelines on shared keys, through kills and pauses | No add or append was lost or repeated |
| The TypeScript client over WebSocket: unawaited conditional writes, rounds of updates and an owner with a narrow token, through kills and pauses | All in order, and exact. A ban ended its watch |
| Trades between ten bags, with rival and dying backends, reused ids and kills; then two whole restores, and two bags put back | No good was copied, lost or negative. **`Repair` read a whole bag again for each trade that it undid.** After 1,200 trades it twice took over a minute, and those two runs were not checked. Fixed in `4b631e18`: after 370 and 790 trades it then took 7 and 12 s, and the totals were right |

## Not tried

The C# client, the plaza, the top 10, narrow tokens at an older server, and clocks among more than 24 peers.
