# `recover` goes without a keeper that stopped in its drain

**Fixed.** Lost data. Found by a tester of the fixes.

**How it shows.** The only keeper of a lost shard gets SIGTERM, and is killed before it has handed its copy on. Its disk is kept. `recover` doesn't ask for it, and exits 0 without most of the objects.

**Cause.** `node/keepers.go` forgot a keeper when its drain began.

**Fix.** A leaver goes on naming each copy until it has handed that on. It then says farewell three times, and only after that does its drain end, or does it call its data safe. A server that has taken all of a keeper's copies itself needs no farewell.

**What failed.** A first attempt made `recover` ask for servers that had drained in full. Nothing held the drain for the last word. And with that mended, one seed of `TestSalvage` still failed: old gossip had shown the keeper a majority, so it had said farewell too early, and to the dead.
At first a former member called its data safe before its farewell. `TestASecondRecoveryUndoesNoUpdateWithAGivenUpPut` kills it at that moment, and failed once.

**Cost.** A keeper's drain takes up to a second longer. If nobody hears the farewell, `recover` asks for a server that has nothing, and the operator names it.

**Test.** `TestARecoveryWaitsForAKeeperThatStoppedInItsDrain`, in the simulator, with a planted bug. The operator of `TestAStalledSalvageGivesWay` must now name the keeper that is destroyed in its drain.
