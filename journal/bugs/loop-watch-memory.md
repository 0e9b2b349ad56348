# One write to a much-watched object took a server to 3 GB

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** An object with 3,000 watchers on one server was given a value of 1 MiB.

**Cause.** One turn of the loop copied the event to every connection, and no budget counted the copies.

**Fix.** The copies of objects' events and places' batches count against a budget for events until they are sent (`native/events.go`). An event that doesn't fit is tried again a tick later, and may be replaced by a newer one meanwhile. A first form also closed slow readers, which [starved them](slow-crowd-never-served.md).

**Cost.** A large event reaches a large crowd in waves of 128 MiB.

**Test.** `TestOneLargeWriteToAWatchedObjectFitsInMemory`, in test/faults.
