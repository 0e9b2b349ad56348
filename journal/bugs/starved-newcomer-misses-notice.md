# A newcomer that is short of CPU lets a drain miss its notice

**Fixed.** Failed calls. Found by [a benchmark on sixty machines](../where-the-time-goes.md). It was in no release.

**Cause.** Copied values wait for room in a commit. The server released one chunk in each turn, and a starved server has few turns. Nor did the share of a commit know of any deadline.

**Fix.** A turn releases all that has room, and never less than the drain's or the repair's last deadline needs. [The journal](../moving-once.md) has the runs.

**Tests.** `TestOnlyADeadlineOverridesTheShareOfACommit`, `TestChunksThatAreDueKeepTheirPaceHoweverFewTheTurns` and `TestADrainsChunksWaitForRoomInACommitAndThenAllArrive`.
