# An interrupted `recover` races its repeat, and later writes vanish

**Open.** Lost data. Found by an outside tester.

**How it shows.** A shard has lost every copy. `recover` waits for a paused server, is interrupted, and is repeated through another server. Objects that were acknowledged afterwards read as absent, and are under `lost+found/`.

**Cause.** A recovery goes on when its caller has gone. With no heir, each of the two servers forces itself as the sole member, and acknowledges writes until the higher view overrules the other.

**Known fix.** End an operator's verb with its caller. Choose an empty shard's heir from the census, so that two recoveries of one loss force the same view.

**Test.** `TestAnInterruptedRecoveryAndItsRepeatLoseNoLaterWrite`, in the simulator, shows the race and the lost write. It has no caller to hang up, so only the second half of the fix would make it pass.
