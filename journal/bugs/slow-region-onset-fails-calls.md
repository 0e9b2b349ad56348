# A busy region that turned slow failed calls until its clients had left

**Fixed,** for a loss of CPU. Failed calls. Found by [a benchmark](../../results/sick-servers.md#a-whole-region-is-slow).

**How it showed.** Six servers on two cores take 8,750 calls a second, and one region's two are frozen for 95 ms in every 100. Thousands of calls failed, nearly all as *unavailable*. On five cores none did.

**Cause.** A trace of each round of the judge showed that the verdict came after 6 s, 11 s, or never.

1. **The servers took themselves for overloaded,** and an overloaded region keeps its clients. That test compared one round's messages with the other regions'. A starved server takes in nearly as many as before, in bursts, and each burst barred the verdict for a second.
2. The verdict needed a mean over sixteen rounds, which takes 3 s. Connections were full after 2 s.
3. Calls that were refused in the second before their client had moved used up its budget for retries.

**Fix.** A server that gets under two thirds of the CPU that it used to is not overloaded, and lags after five late rounds in a row. A server that is sending its clients away marks its refusals `not_ready`, which every client retries freely.

| on two cores of a busy machine | clients told after, s | failed calls |
| --- | --- | --- |
| before | never, 6.3, 10.8 | 6,566, 1,772, 7,859 |
| judged by its CPU | 1.4, 2.1, 1.4 | 0, **1,106**, 0 |
| and `not_ready` | 1.3 to 1.6 | 0, 0, 0, 0 |

**What is left.** A call that is refused before the verdict can still fail. A slow link, and a server that used very little CPU, are judged as before.

**Tests.** `TestAServerThatLosesItsCPULagsWithinTwoSeconds`, `TestCallsThatASickServerRefusesAreAllMadeAgain`, and with `-starved`, `TestARegionThatTurnsSlowFailsNoCall`.
