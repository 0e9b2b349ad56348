# `recover` started shards empty beside a running server that had all their data

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** A server that had been replaced while it was down had the last copies. The operator started it, and ran `recover` as soon as `status` listed it. It exited 0, and 100 of 100 objects were gone.

**Cause.** The server answered the census in its old views, in which it was a member, and so reported no stray copy. Only the first answer counted.

**Fix.** An answer counts only while it was given in the recovering server's own view of each shard that has no quorum. Otherwise that server is asked again. Shards that work are left out, since their views change all the time.

**Cost.** A round trip more, just after a server has started.

**Test.** `TestARecoveryKeepsTheCopyOfAServerThatTakesItselfForAMember` in the simulator, with the old rule as a planted bug.
