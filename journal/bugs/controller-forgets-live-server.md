# The controller forgets a live server whose Node object was deleted

**Open.** Lost data. Found by an outside tester.

**How it shows.** With `emptyDir` disks, one server is paused, one has missed a write, and one reboots with an older disk. The paused one's Node is then deleted. Against a mock API, the controller ran `forget` within seconds, though the pod was Running and its lease advanced. A counter that had acknowledged 11 read 1.

**Cause.** `Kubernetes.isDead` takes one 404 for the Node as its whole verdict.

**Known fix.** Require the provider's word, or the kubelet's report that the container has ended. At the least, refuse while the pod exists or the lease advances.

**Test.** `TestARunningPodOutlivesItsNodeObject` shows the wrong verdict against the mock API, and not the loss that follows. `TestWhatKubernetesTakesForDestroyed` expects today's verdict, and must change with the fix.
