# Two twins could both found one seat of a new space

**Fixed.** Lost data. Found by a developer.

**How it showed.** By reading. A server is cloned with its witness. Two makers of spaces each reach one twin, and both twins pledge. Both then found the seat, and each can make a quorum with a different member. No run has shown the loss itself.

**Cause.** A newcomer consents only once a majority of its shard has checked its disk, and the member that two majorities share admits one twin. A founder pledged to anyone who asked.

**Fix.** A server pledges only once a majority of the catalogue's shard has admitted it (rule 5 in `node/catalogue.go`). No space can be made without that majority, so the check adds no way to wait.

**Rejected.** A check by the new shard's other members. Of three, that is both, so one death during a creation would stop the shard from birth.

**Cost.** Each server may have to open links to that shard's members before it pledges.

**What no rule can cover.** A twin that is cloned with its witness once it has pledged, or has a seat, the catalogue's included, has the bytes of a process that was killed. If it reaches only peers that have heard nothing later,
it and they are in the states of a run in which the original was killed and the third member is dead, and that run must serve. [The conditions](../../docs/conditions.md#a-disk-that-has-gone-back-in-time) list it.

**Test.** `TestSpaceIsNotFoundedOnADiskThatNoMajorityHasChecked`, which catches a planted bug.
