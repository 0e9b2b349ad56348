# Redis transactions failed in three ways with no rival

**Fixed.** Failed calls. Found by a tester of the frontends.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 30 `INCR`s of words in one `MULTI` gave `UNAVAILABLE` after 5 s, and blamed other writers | A commit names only its first failed step, so each word cost a try and a backoff | After one has failed, the other counters are read. Only those that would fail are pinned, so a busy one still conflicts with nothing | `TestCountersThatFailCostOneTryInAll` |
| A full server refused a `DEL` of several keys if one was absent, and an `MSETNX` that had nothing to write | The draft guessed that the write was needed, and fullness is judged before conditions | It looks at the guessed keys, and tries again | `TestAFullServerDeletesSeveralKeysOfWhichSomeAreAbsent` |
| Idle `MULTI`s could keep all the memory for transactions and subscriptions | Their waits weren't known to the budget | They give way when it is short. The connection stays, [or its client might carry on elsewhere](redis-client-carries-on-lost-transaction.md) | `TestAnIdleMultiGivesWayWhenMemoryIsShort` |

A wrong guess: that fullness is judged by a transaction's first name alone. `lacksRoom` looks at every step.
