# `upgrade.sh` restarted pods while shards were short of a copy

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** By reading. Without `nodeMemory` a restarted pod has no witness, and votes only once it has [caught up from every member](../old-disks.md). Beside a dark region that leaves each of its shards with one vote of three, until the region returns.

**Cause.** `theseus restart` waits until every shard has all its copies. The script didn't look.

**Fix.** Before it changes anything, the script asks each pod for `/readyz?whole=now`, which needs no token, and stops unless all say yes.
It asks again before each pod, and holds the rest back with the StatefulSet's partition. At first it asked only once, and so missed a fault that began during the rollout.

**Cost.** An upgrade beside a missing copy needs a plain `helm upgrade`. A run that stops leaves the partition in place. A pod of an older build doesn't know the question, and may say yes.

**Test.** `TestAnUpgradeDoesNotBeginWhileACopyIsMissing` and `TestAnUpgradeStopsIfACopyGoesMissing`, with stand-ins for `kubectl`, `helm` and `wget`. It has not been run on Kubernetes.
