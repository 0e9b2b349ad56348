# The controller kept asking a server that was cut off, and ended no wait

**Fixed,** before any release. Shards refused until a person ran `forget`. Found by a tester.

**How it showed.** With real processes, the server that the controller had dialled was cut off from its peers, and replaced. Then one server was destroyed while another rebooted. After 90 s all eight shards still refused, and the controller had logged nothing.

**Cause.** It connected afresh only after an error. A server that is cut off still gives its status, in which nobody waits.

**Fix.** It also connects afresh, to a random server, after each status that has lost shards. The same scene now serves 4.5 s after the reboot.

**A second fault,** found by reading. The controller drops a server's note if the server appears at a new address and can't be located there. But it forgot the old address once it saw the server stopped, as it will during any move. It now keeps that.

**Tests.** `TestTheControllerLeavesAServerThatIsCutOff` and `TestAServerThatStopsAndMovesLosesItsNote`. Both failed before.
