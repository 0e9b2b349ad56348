# The controller missed a pod's end that fell between two watches

**Fixed.** Failed calls: a wait needed a person. Found by a tester, against a mock of Kubernetes.

**How it showed.** A pod ended and was deleted in the second after a watch's time limit, and another server rebooted. All 16 shards still refused 47 s later, in three runs of three.

**Cause.** Each watch began with no `resourceVersion`, and so with the pods that existed then. The controller pauses for a second between watches, and any broken connection leaves the same gap. Our mock began every watch from the present too, so no test could show it.

**Fix.** The controller lists the pods once, and each watch goes on from the last version that it has seen. It asks for bookmarks, so that a quiet release's version doesn't expire. After a 410, or an error in the stream, it lists again and logs that changes may have been missed.

**Not chosen.** To drop the pause only narrows the gap.

**What is left.** An end is still missed if the controller is stopped, or cut off for longer than Kubernetes keeps events. The manual says that it must be running.

**Test.** `TestAPodsEndIsSeenBetweenTwoWatches`.
