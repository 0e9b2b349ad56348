# `recover` hangs without a word, if the only survivor has restarted

**Open.** Crash or hang. Found by a tester of recoveries.

**How it shows.** It had said nothing after 60 to 120 s, in 4 of 4 runs, while the shard stayed down.

**Cause.** By reading: the server answers "not ready", and the command repeats that for 15 minutes (`salvageFor`).

**Proposed fix.** Refuse at once, and say to start an empty server. A command that waits should print what for.

**Test.** `TestRecoverSaysSomethingAtALoneSurvivorThatHasRestarted` is expected to fail.
