# `recover` goes without a keeper that stopped in its drain

**Open.** Lost data. Found by a tester of the fixes.

**How it shows.** The only keeper of a lost shard gets SIGTERM, and is killed before it has handed its copy on. Its disk is kept. `recover` doesn't ask for it, and exits 0 without most of the objects.

**Cause.** `node/keepers.go` forgets a keeper when its drain begins.

**Known fix.** Forget it only once it, or its taker, says that the handoff has ended. That word can be lost, so `recover` would more often ask for a server that has drained.

**Test.** `TestARecoveryWaitsForAKeeperThatStoppedInItsDrain`, in the simulator.
