# On servers that are short of CPU, a mass expiry with transactions fails other spaces' calls

**Open.** Failed calls. Found by a developer, as what [a fix](mass-expiry-with-transactions-fails-other-spaces.md) left.

**How it shows.** Three servers share about a fifth of a core, and serve 1,400 calls a second in the default space. Then 50,000 objects fall due in a space with transactions.

| | runs | failed calls, of about 57,700 |
| --- | --- | --- |
| places in that space are watched | 4 | 74 to 2,053 |
| nothing is watched | 1 | 116 |
| nothing falls due | 1 | 0 |

So it needs no watcher, as we had thought it did. With a whole core, and up to 3,000 calls a second on only 64 objects, no call failed.

**Cause, by reading.** Each of these expiries may take a ballot, and bypasses admission. A watched shard doesn't yield to clients (`yielded` in `core/node/expirer.go`), and others still run 16 at a time.

**Not tried.** No further fix was attempted. Watchers are promised to hear of an expiry within a second.

**Test.** `TestAWatchedMassExpiryWithTransactionsFailsNoOtherCall` is expected to fail. It needs `-full`, so CI leaves it out.
