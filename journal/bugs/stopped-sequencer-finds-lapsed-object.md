# A place's sequencer whose clocks have stopped finds an object that has lapsed

**Open.** Wrong answer. Found by reading, during [the fix for short lives](wrong-timer-moves-expiry.md).

**How it shows.** In a space with transactions, an object falls due while both of its sequencer's clocks are stopped. That server then relays an update with no time to live, and applies it as if the object were alive.
The call ends as `misdated`. But if that answer is lost, or the client is too old to understand it, a retry finds the outcome on record and reports it.
The object thus expires late, for that update. No life is short, and no lock has two holders: any other sequencer that had ended it would have outbid this one.

**Cause.** The sequencer has the version cached, and stores its proposal before it has heard from anybody.

**Why it is open.**

| option | why not |
| --- | --- |
| Ask the nearest server first, as a write with a time to live does (`node/clockcheck.go`) | It would work. But every put of an owner meets an expiry, so it adds a round trip to a game's commonest write, and doubles it if the server is alone in its region |
| Ask only if the object is soon due | A stop can have any length, and locks are always soon due |
| Record with the outcome the earliest expiry that it relied on, and have a retry after that time end as unknown | It changes the format of proposals, and fails some honest retries |
| The sequencer puts off its own vote until it has heard a stamp, and acceptors decline a proposal that is old | The most promising: it costs a sync and no round trip, and would replace `clockcheck.go`. It changes the pipeline of proposals, and was not built |

**Test.** `TestARetryInAPlaceFindsNothingThatAStoppedClockKeptAlive`, which is expected to fail.
