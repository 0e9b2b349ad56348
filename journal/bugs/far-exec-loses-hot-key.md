# A far region's transactions never won a hot key

**Fixed.** Failed calls. Found by a developer.

**How it showed.** Clients in three regions repeated `MULTI`, `GET k`, `INCR k`, `EXEC`. Those of the furthest got `UNAVAILABLE` after 5 s, having applied nothing. `Transact` lost in the same way.

**Cause.** Such a transaction reads the key, and commits if it is unchanged. The key changed in every round trip of the nearer regions, and only plain swaps were given turns.

**Fix.** A transaction contends as a swap does, and a server's Redis transactions on one key stand in a line. [The journal](../transactions-everywhere.md#a-hot-key) has the numbers.

**What is left.** One key takes about eight such transactions a second across those regions. With enough of them waiting, some must still reach their 5 s.

**Test.** `TestAFarRegionsExecGetsAHotKey`.
