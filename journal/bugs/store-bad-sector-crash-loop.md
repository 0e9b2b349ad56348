# An unreadable sector under a value made its server exit after every start

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** One place in a value always gave EIO. The server exited soon after each start, when the scrub or a read got there, although its peers had sound copies.

**Cause.** An error in reading a value failed the whole disk.

**The first attempt** reported such a value as damaged. That [lost confirmed data](passing-eio-drain-loses-data.md) when the errors passed, because the core goes on without a damaged value in many places.

**Fix.** To the core, a value that gives EIO is a read that is slow. The store keeps the bytes and tries them every second (`store/unreadable.go`), and the server puts off each load of that value.
So no fill, drain or recovery can go on without it, and none of them had to change. Meanwhile the copy asks the other members for their versions (`reconfig/refetch.go`).

| they have | so the copy |
| --- | --- |
| the same version, or a newer one | writes that, which ends the wait |
| older ones, in every majority, and the error has lasted 10 s | calls the value damaged. The write never finished, and is [retracted](../damage.md#the-write-never-finished-retraction) |
| too few answers | waits, and asks again |

A checkpoint follows, which takes the sector out of [the tail](store-bad-sector-in-tail.md), and the file is never used again. One copy of the checkpoint is done without, if the other has the rest.
There is no new message, and the only step that gives anything up leads into the retraction that `spec/retract.pml` models.

**Cost.** If the sector has the only copy of a value that can be reached, a handover that needs it waits until the error passes, a holder returns, or the object is written or deleted. [A catch-up does not](bad-sector-deadlocks-catch-up.md). A flipped bit costs a handover only 30 s.
A server still exits if over 256 places are refused in one run, or 16,384 loads are waiting. A copy without a vote fetches nothing.

**Tests.** `TestABadSectorInAValueCostsNoVote`, `TestABadSectorInACheckpointCostsNoVote` and `TestDrainsOutlastReadErrorsOnEveryMember` in `test/faults`, with `-full`.
`TestAnUnreadableValueIsKeptUntilItIsReadOrReplaced` in `internal/store`. In the simulator, `refused_test.go`, whose storm has passed 1,000 seeds.
