# Watches that were dropped at once escaped a token's byte rate

**Fixed.** Security. Found by the outside review.

**How it showed.** A token with 32 MiB a second dropped its watches of large objects before their first event. The servers sent each other 756 MiB a second.

**Cause.** Bytes were charged only when an event was delivered.

**Fix.** A watcher that leaves before its first event pays for the values that were read and sent to nobody, including reads that end after it has gone. One that drops a place before its state pays for the place's size, unless others already had the place.

**Cost.** An honest client that drops a watch early pays about what its first event would have cost.

**Test.** `TestDroppedWatchesAreChargedForTheirReads`, in test/faults. It covers objects, and not places.
