# The last server that knows the cluster ends its drain

**Open.** Hang. Found by the reviewer of changed tests.

**How it shows.** In the simulator, a majority is lost, and the only survivor that knows the cluster is draining. It has no objects to hand on, so it is released and wiped. The servers that were waiting to join can then recover nothing.

**Cause.** A drain waits for copies of objects, and not for the cluster's own record. The seeds with disasters hold such a drain back (`rememberedWithout`), which the product doesn't.

**No fix has been tried.** A drain could wait until a server that stays has the record, unless the whole cluster is being retired.

**Test.** `TestTheLastServerThatKnowsTheClusterDoesNotEndItsDrain`, which is expected to fail.
