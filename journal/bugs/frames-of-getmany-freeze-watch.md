# A `GetMany` and a put in every frame froze the client's watch of that place

**Fixed.** Hang, in Go and TypeScript. C# has no `GetMany`. Found by a tester of the clients.

**How it showed.** At 30 frames a second, in a place with transactions that another client wrote, the watch was silent for all of 20 s, and the median call took 2 s.

**Cause.** There were two.

1. A cycle, which only the barrier's timer ended. A batch waited for a `GetMany`. That waited, behind the put, for an earlier `GetMany`, whose newer answer waited for the batch. A transaction between the two made another such cycle.
2. With the cycles gone, the watch still starved. Each `GetMany` reads one name at once, and the other only after the last frame's put. So some `GetMany` was on both sides of nearly every batch, and the batch gave way.

**Fix.** [Who waits for whom](../who-waits-for-whom.md) has the rules, and the options that lost.

**Cost.** While a watch starves in that way, calls on its place pause for about one batch at a time. In this scene the median call takes 110 to 150 ms, and 78 ms with plain gets.

**Test.** In `TestRules`, each with mutants: "a batch waits for no GetMany that is newer", "a batch waits for no read behind a transaction", "a barrier gives way to a cycle" and "calls wait for a watch that GetMany starves". Also `TestABarrierIsLiftedOnlyWhereThereMightBeACycle`.
