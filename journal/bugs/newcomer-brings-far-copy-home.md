# A server that joins during a cut brings the far copies home

**Fixed.** Data at risk. Found by an outside tester.

**How it shows.** A home was set while the cluster had one region. A second region took the far copies, and is cut off. Seconds after a server joined at home, 20 of 24 shards had every copy there.

**Cause.** With no far region on record, `lastAbroad` in `placement/home.go` keeps a seat abroad only if it knows the server's region. The newcomer never met that server, and takes it for a dead neighbour.

**Fix.** Each server saves its members' regions with the cluster config, which a newcomer is given (`node/placed.go`). The plan and the choice of stand-ins never take an unknown region for the home. A region that came after the home was set is still given up after 15 minutes, like any dark one.

**Test.** `TestAServerThatJoinsDuringACutLeavesTheFarCopyAbroad` in the simulator failed before the fix. Its control has no newcomer.
