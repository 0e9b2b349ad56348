# A place's sequencer whose clocks have stopped finds an object that has lapsed

**Fixed,** within [the limits of any stamp](wrong-timer-moves-expiry.md). Wrong answer. Found by reading, during the fix for short lives.

**How it showed.** In a space with transactions, an object falls due while both of its sequencer's clocks are stopped. That server then relays an update with no time to live, and applies it as if the object were alive.
The call ended as `misdated`. But if that answer was lost, or the client was too old to understand it, a retry found the outcome on record and reported it.
The object thus expired late, for that update. If the update removed the expiry, the object stayed.

**Cause.** The sequencer has the version cached, and stored its proposal before it had heard from anybody.

**Fix.** It [puts off its own vote](../place-offers.md) until it has heard a stamp, and a member accepts no old offer without that vote.

| also considered | why not |
| --- | --- |
| Ask the nearest server first | It adds a round trip to every write that meets an expiry, and doubles it if the server is alone in its region |
| Ask only if the object is soon due | A stop can have any length, and locks are always soon due |
| Record with the outcome the earliest expiry that it relied on, and have a retry after that time end as unknown | It changes the format of proposals, fails some honest retries, and leaves the write in place |

**Test.** `TestARetryInAPlaceFindsNothingThatAStoppedClockKeptAlive`. With the bug planted, 14 of its first 30 cases failed.
