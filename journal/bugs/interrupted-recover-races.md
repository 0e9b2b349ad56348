# An interrupted `recover` races its repeat, and later writes vanish

**Fixed.** Lost data. Found by an outside tester.

**How it shows.** A shard has lost every copy. `recover` waits for a paused server, is interrupted, and is repeated through another server. Objects that were acknowledged afterwards read as absent, and are under `lost+found/`.

**Cause.** A recovery goes on when its caller has gone. With no heir, each of the two servers forces itself as the sole member, and acknowledges writes until the higher view overrules the other.

**Fix.** There are three parts, since a server can't always tell that its caller has gone.

- Every operator's verb ends when its caller hangs up.
- A recovery's census ends any other at the servers that it asks ([census.go](../../internal/core/node/census.go)). Each needs the other's answer, so two never both force a view while their servers hear each other. `forget` forces none, and takes no part.
- An empty shard restarts on the first live server, whichever was asked.

**Cost.** Two `recover` commands that begin together may both fail, and must be repeated.

**Test.** `TestAnInterruptedRecoveryAndItsRepeatLoseNoLaterWrite` and `TestARecoveryGivesWayToALaterOne` in the simulator, each with a planted bug.
