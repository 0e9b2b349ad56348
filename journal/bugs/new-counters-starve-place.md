# A client that kept creating counters never got its place, and in C# its puts hung

**Fixed.** Crash or hang. Found by a tester of the fixes.

**How it showed.** A client added to a new name every 48 ms. `WatchPlace` gave no first state until it stopped, 7 s later. In C# its puts in the place waited as long.

**Cause.** Some add always spanned the start of the next subscription, and created a name that the state lacked. An absence has no version, so the name might as well have been deleted since, and the state was dropped.
[Holding back answers](busy-client-never-gets-place.md) can't cover adds, as a state must wait for their totals. In C#, each dropped state also lengthened the wait of the writes that were already held.

**Fix.** The first dropped state's view now goes on until a state is shown, and settles what the next view leaves in doubt. Only the calls that were under way when it began are too old for it, and they end.
It is safe because a later subscription's state is a valid, slow answer to the first, and that view has forgotten nothing. Just to count those calls as fresh in the new view would be wrong: a put's answer may be older than what was shown before the restart.
In C#, each held write has its own limit of a second.

The same load now gets its place in 0.6 s, and the slowest put takes 0.4 s.

**What it costs.** A second view, of up to 20,000 names and 32 MiB, from a dropped state until the first that is shown. No call waits longer.

[Watches and listings](client-watch-starves-place.md) could overtake every state too.

**Tests.** In `TestRules`: "new counters don't keep a place from their client", "a late answer to a put doesn't set a place back" and "a write waits for a place only once".
