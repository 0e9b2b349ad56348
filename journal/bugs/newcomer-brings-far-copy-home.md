# A server that joins during a cut brings the far copies home

**Open.** Data at risk. Found by an outside tester.

**How it shows.** A home was set while the cluster had one region. A second region took the far copies, and is cut off. Seconds after a server joined at home, 20 of 24 shards had every copy there.

**Cause.** With no far region on record, `lastAbroad` in `placement/home.go` keeps a seat abroad only if it knows the server's region. The newcomer never met that server, and takes it for a dead neighbour. This was read in the code, and not proved by a patch.

**Known fix.** Never take an unknown region for the home. Keep the members' regions with the view, and record the far region once there is one.

**Test.** `TestAServerThatJoinsDuringACutLeavesTheFarCopyAbroad` in the simulator, an expected failure. Its control has no newcomer, and must pass.
