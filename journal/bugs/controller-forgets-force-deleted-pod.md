# The controller forgot a server that ran on after its pod was deleted by force

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** As in [the case of a deleted Node](controller-forgets-live-server.md), but the paused server's pod was deleted by force. At the next renewal of the node's lease the controller ran `forget`, and a counter that had acknowledged 11 read 1.

**Cause.** It took a renewed lease for proof that the process was dead. A lease says nothing of containers, which may run on through the chart's grace of 120 s.

**Fix.** The same. The controller no longer reads leases.

**Test.** `TestAServerMayOutliveAPodThatIsDeletedByForce`.
