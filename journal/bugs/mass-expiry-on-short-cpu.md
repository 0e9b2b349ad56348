# On servers that were short of CPU, a mass expiry with transactions failed other spaces' calls

**Fixed.** Failed calls. Found by a developer, as what [a fix](mass-expiry-with-transactions-fails-other-spaces.md) left.

**How it showed.** Three servers share about a fifth of a core, and serve 1,400 calls a second in the default space. Then 50,000 objects fall due in a space with transactions, and thousands of calls fail.

**Cause.** Each of these expiries takes a ballot, which all the members pay for. A server yielded only to a queue of its own. But clients that leave a slow server gather at one, and the others then look idle.
Those ran 256 expiries at a time, and being a quorum, never waited for the busy member. After a minute no server yielded at all.

**A wrong guess.** We had read that watched shards didn't yield. A log showed that none of these counted as watched: a place's watchers use `Replay`, and not the feed. So they waited behind the whole backlog, too.

**Fix.** A server yields to the member whose timers are latest, which heartbeats already say (`node/expiryshare.go`). From a stall of 50 ms it runs 16 expiries at a time, and at 100 ms one.
The objects of watched places have a queue of their own, which goes first and keeps 16 (`expiry/followed.go`).

| in the 80 s after the objects fall due | failed, of 111,000 | p50, ms | expired a second |
| --- | --- | --- | --- |
| `423a2fdf` | 3,370; 4,605 | 428; 333 | 200 |
| that with the bounded review, and a log | 2,719 | 663 | 200 |
| a window that follows the server's own loop | 0, but 95 before the objects fell due | 278 | 87 |
| one at a time from a stall of 50 ms at any member | 0; 0 | 56; 54 | 17 |
| the same from 100 ms | 46; 81 | 87; 91 | 88 |
| **16 from 50 ms, falling to one at 100** | 0; 0 | 73; 69 | 43 |

Two runs went at once, on a busy machine. Before the objects fell due, p50 was 35 to 65 ms in most runs, and 200 to 500 in the second and third rows, which therefore compare only with each other.
A threshold of 50 ms alone was not chosen, since a busy server that is well can have such stalls for good.

**Cost.** While a member is starved, expiries that nobody watches or reads are stored late without limit: these 50,000 would take 20 minutes. No client can tell, and a shard that is short of room yields nothing.
There a mass expiry can still fail calls. So can one that is all in watched places; that was not measured.

**Tests.** `TestExpiriesYieldToAStarvedMember` and `TestExpiriesOfWatchedPlacesPassTheBacklog`. On real servers, `TestAWatchedMassExpiryWithTransactionsFailsNoOtherCall`, which needs `-starved`.
