# A first attempt that arrives after a recovery repeats its update

**Open.** Wrong answer. Found by a developer, as what is left of [a slow heir's repeat](slow-heir-repeats-update.md).

**How it shows.** In a scene of the simulator. The network holds up a client's first attempt of an add, and its retry is applied. The majority is lost, the survivor lacks the outcome, and the cluster clock goes back to before the add.
After `recover` the first attempt arrives, just when the clock has reached its id again, or up to a few seconds later. It is applied.

A clock that goes back for the recovery, and far forward again within ten seconds, lets a retry through in the same way. That is by reading.

**Cause.** Such an attempt has the same bytes as a new update. Only its id's date could show its age, and the clock has shown that date twice.

**Options.** Refusing retries and attempts that had reached a server was built, and leaves this. To refuse every client's update for a while after a recovery would not end it, since the network may hold an attempt for longer.
A client could name the shard's last recovery in each attempt. That changes the protocol and all three clients, and was not built.

**Test.** `TestALateFirstAttemptCountsOnceAfterARecovery`, which is expected to fail.
