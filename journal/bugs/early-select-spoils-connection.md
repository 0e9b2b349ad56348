# A Redis client that reached a replacement server early failed every command from then on

**Fixed.** Found by a tester of Redis clients, with ioredis.

**How it showed.** The client reconnected in the moment before a new server had joined, and its `SELECT` was *unavailable*. Thirty seconds later every command still got "a SELECT was refused".

**Cause.** After a refused `SELECT`, commands on keys are refused, so that none goes to the wrong space. ioredis selects only as it connects, and the connection stayed open.

**Fix.** If the refusal was one that passes, the first command that fails for it also ends the connection. To end it at the `SELECT` itself would be simpler, but a program may repeat that on the same connection, as the guide allows.

**Test.** `TestACallerThatSelectedTooSoonIsMadeToConnectAgain`.
