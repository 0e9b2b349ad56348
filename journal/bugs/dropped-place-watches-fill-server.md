# A dropped watch of a place kept the place's values in memory

**Fixed.** Security. Found by an outside tester.

**How it showed.** A client that had stopped acknowledging events kept watching and unwatching a place of 20 MiB. Its server grew by 1,140 MB in 45 s.

**Cause.** A dropped watch stayed in its connection's queue. [An earlier fix](loop-unwatch-memory.md) cleared its fields one by one, and missed a function that led to the whole mirror.

**Fix.** A dropped watch leaves the queue at once, so nothing needs clearing. An error that it is still owed goes out as a reply.

**Cost.** None.

**Test.** `TestADroppedWatchOfAPlaceFreesItsValues`.
