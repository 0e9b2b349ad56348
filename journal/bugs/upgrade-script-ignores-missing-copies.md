# `upgrade.sh` restarted pods while shards were short of a copy

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** By reading. Without `nodeMemory` a restarted pod has no witness, and votes only once it has [caught up from every member](../old-disks.md). Beside a dark region that leaves each of its shards with one vote of three, until the region returns.

**Cause.** `theseus restart` waits until every shard has all its copies. The script didn't look.

**Fix.** Before it changes anything, the script asks each pod for `/readyz?whole=now`, which needs no token, and stops unless all say yes.

**Cost.** An upgrade beside a missing copy needs a plain `helm upgrade`. The check is made once, so it doesn't see a fault that begins during the rollout. A pod of an older build doesn't know the question, and may say yes.

**Test.** `TestAnUpgradeDoesNotBeginWhileACopyIsMissing`, with stand-ins for `kubectl`, `helm` and `wget`. It has not been run on Kubernetes.
