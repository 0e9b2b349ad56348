# The controller forgets a server that runs on after its pod was deleted by force

**Open.** Lost data. Found by an outside tester.

**How it shows.** As in [the case of a deleted Node](controller-forgets-live-server.md), but the paused server's pod is deleted by force. At the next renewal of the node's lease the controller ran `forget`, and a counter that had acknowledged 11 read 1.

**Cause.** `Kubernetes.isDead` takes a renewed lease for proof that the process is dead. A lease says nothing of containers, which may run on through the chart's grace of 120 s.

**Known fix.** Require the kubelet's report that the container has ended, kept visible by a finalizer, or the provider's word.

**Test.** `TestAServerMayOutliveAPodThatIsDeletedByForce` shows the wrong verdict against the mock API, and not the loss that follows. `TestWhatKubernetesTakesForDestroyed` expects today's verdict, and must change with the fix.
