# `recover` went ahead without a shard's keeper, if any other server had a scrap of it

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** The last member had handed its copy to a keeper, which was down. A newcomer had copied a tenth of the shard. `recover` succeeded, and 352 to 364 of 400 objects read as absent.

**Cause.** Gossip can miss a short drain. So any stray copy in the census was taken for proof that the keeper had handed its own on.

**Fix.** Only a copy with the same digest excuses a keeper. A keeper that drains now tells the others so itself. Without that, `TestAMixedOrphanBringsNoDeletedObjectBack` had `recover` ask for a server that had drained.

**Cost.** If both that message and gossip are missed, the operator must name a server that has drained. The command that `recover` suggests still leaves the keeper out, and the refusal then gives its id.

**Test.** `TestAWarmUpExcusesNoKeeperFromARecovery`.
