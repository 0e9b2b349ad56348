# The controller forgot a live server whose Node object was deleted

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** With `emptyDir` disks, one server was paused, one had missed a write, and one rebooted with an older disk. The paused one's Node was then deleted. Against a mock API, the controller ran `forget` within seconds, though the pod was Running and its lease advanced. A counter that had acknowledged 11 read 1.

**Cause.** It took an object that was missing from the API for a machine that was gone. So it did with [pods](controller-forgets-force-deleted-pod.md) and volumes.

**Fix.** `kubeproof.go` takes only the word of somebody who has looked at the machine.

| evidence | verdict |
| --- | --- |
| The Node or the pod has gone, or the lease has advanced or stopped | None: a kubelet that is cut off runs on |
| The pod's phase is Failed | None by itself: the garbage collector sets that for a lost node |
| The phase is final, and the kubelet saw each container end | Proof. It shows for a moment, so the controller watches the pods |
| The same, kept visible by a finalizer | Not built: no pod could then be deleted while the controller is down |
| The pod has gone, and then its node has the taint `out-of-service` | Proof: that is how Kubernetes is told that a machine is off |
| The node's boot id has changed | None: the container may have started again since |
| A volume has gone that had the policy `Delete` and its provisioner's finalizer | Proof for the disk, unless we saw its policy change or another pod take it |

Nodes and volumes are noted with their UIDs, as names recur. The controller asks about a stopped server at once, and saves a yes, since EC2 forgets an instance after an hour.
It asks about eight servers at a time, and logs each that the platform doesn't know. The hook for EC2 looks in the Recycle Bin, finds secondary addresses, and refuses a public name aloud.

**Cost.** A machine that vanishes without shutting down now needs the taint, or a person. A controller that restarts between a pod's end and its volume's has lost the first proof.

**Not covered.** A policy that is changed to `Retain`, and its volume deleted, with no look in between. An EC2 volume attached in the minute before the machine's end. All of this has met only mocks.

**Tests.** `TestARunningPodOutlivesItsNodeObject`, `TestAPodsEndIsSeenBetweenTwoLooks`, `TestAVerdictOutlastsThePlatformsMemory` and `TestTheHookForEC2`.
`TestWhatKubernetesTakesForDestroyed` and `TestTheControllerWaitsForKubernetesToSaySo` expected the wrong verdict, and now end with a proof.
