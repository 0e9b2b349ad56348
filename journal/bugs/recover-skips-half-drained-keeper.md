# `recover` goes without a keeper that stopped in its drain

**Open.** Lost data. Found by a tester of the fixes.

**How it shows.** The only keeper of a lost shard gets SIGTERM, and is killed before it has handed its copy on. Its disk is kept. `recover` doesn't ask for it, and exits 0 without most of the objects.

**Cause.** `node/keepers.go` forgets a keeper when its drain begins.

**Tried.** The keeper was forgotten only once it said that its copies were handed on. `recover` and `forget` then asked for servers that had drained in full, in at least four scenes and on real servers. That was not traced. Its last word is probably lost as it exits.

**Known fix.** A taker knows that its merge from a server is unfinished. It could say so in the census, and that would outweigh the news of the drain.

**Test.** `TestARecoveryWaitsForAKeeperThatStoppedInItsDrain`, in the simulator.
