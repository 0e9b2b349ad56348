# A C# program could crash or hang as it exited, just after `Dispose`

**Fixed.** Crash or hang. Found by CI.

**How it showed.** `TestACounterNeverFallsOnAGamesThread` failed because Mono aborted at the program's exit, in the client's reader thread.
A program that disposes of a busy client and exits then crashed or hung in 8 runs of 2,500, on busy cores.

**Cause.** `Dispose` only asked the client's threads to stop. Mono aborts the threads that still run at exit, and isn't safe against that.

**Fix.** `Dispose` waits for them, for a second at most. The same program then exited cleanly in 2,500 runs of 2,500. The cost is that `Dispose` blocks for about a tick of the client's loop, which is 10 ms.

**Test.** `TestADisposedClientIsAtRest`.
