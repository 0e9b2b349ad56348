# A drain closed Redis connections inside a transaction, and some clients sent the rest elsewhere

**Fixed** for drains, and otherwise a limit of Redis's protocol. Wrong answer. Found by a tester of the frontends.

**How it shows.** A client behind a load balancer watches a key, a rival writes it, and the client's server drains.

| client | what it then does |
| --- | --- |
| node-redis 6, redis-py 4.3 | Reports an error |
| ioredis 5 and 6, with the guide's settings | Connects again, and its `EXEC` overwrites the rival's value |
| A piped `redis-cli`, inside `MULTI` | Connects again, and runs the remaining commands singly |

These clients would do the same after a Redis server's restart, but ours are replaced every day.

**Fix.** A connection that must end, for a drain or a token, first gets up to 2 s to reach its `EXEC`, which is refused as before. It is closed straight after that.

**What is left.** A death, or a longer pause, still breaks the connection, and the next server sees only a transaction with no watch. So the guide gives ioredis a connection that doesn't come back, and sends scripts to `theseus commit`.

**Tests.** `TestShutdownClosesAConnectionBetweenTransactions`, and the guide's setting in `transactions.js`.
