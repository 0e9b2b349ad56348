# In a Kubernetes upgrade, one damaged disk left shards without a majority at the next restart

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A server announced a restart, found its disk damaged, and came back with a new id and a new address. Peers kept the old id's seats for three minutes, and the chart stopped the next pod after 20 s.

**Cause.** Only another id at the same address ended the wait for an announced restart.

**Fix.** A server gossips the id of the disk that it last set aside, and that ends the wait too. It counts only from a server that appeared after the restart was announced, since an earlier one had a twin of that disk.

**Cost.** Up to ten bytes of gossip, which older builds ignore.

**What is left.** A volume that comes back empty, or without its identity, at a new address has nothing to name. Its old id is [waited for ten seconds](empty-volume-at-new-address.md).
The chart still goes by `minReadySeconds`, and not by the shards' copies as `theseus restart --all` does. The next server waits up to 20 s more while a majority needs it.

**Tests.** `TestARestartEndsWhenASuccessorNamesItsDisk` and, on real servers, `TestADamagedDiskAtANewAddressFailsNoCallOfAnUpgrade`.
