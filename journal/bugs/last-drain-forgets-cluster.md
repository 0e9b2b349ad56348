# The last server that knows the cluster ends its drain

**Fixed.** Hang. Found by the reviewer of changed tests.

**How it shows.** In the simulator, a majority is lost, and the only survivor that knows the cluster is draining. It has no objects to hand on, so it is released and wiped. The servers that were waiting to join can then recover nothing.

**Cause.** A drain waited for copies of objects, and not for the cluster's own record.

**Fix.** While some shard has no majority, a drain ends only when gossip lists a server that stays, and has joined (`isLastToKnowCluster`).

**Cost.** A server without seats that is drained behind a cut, or after all others have stopped, waits until it is killed or meets one.

**What is left.** Gossip that still lists the dead lets such a leaver go. So random disasters still keep the last one by force (`rememberedWithout`): without that, seed 8000000143 recovered nothing. There no disk had any object left, and a new cluster would have done as well.

**Test.** `TestTheLastServerThatKnowsTheClusterDoesNotEndItsDrain`, with a planted bug.
