# `forget` brought back writes that a recovery had given up

**Fixed.** An acknowledged add was lost, and a place served part of a transaction. Found by reading, and shown on real processes. The command was truthful, and no disk had gone back.

**How it showed.** A recovery gives up two servers, and with them a payment and a put. Clients go on: one pays from the same account, and one adds to the object. Later a member reboots beside a destroyed one, and
one of the old servers starts too, as after a power cut. `forget` ends the wait. The accounts then added up to 10, and the counter that an add had made 2 was 100.

**Cause.** `forget` merges every stray copy into a member, as `recover` does. An overruled copy saves its values as a client, so while the shard waits it is still there to be merged.
A member leaves out what its own extent disowns, but the rebooted one had missed the later commit. Plain objects had no guard at all.

A second `recover` made the same merge. Its proof then failed, so it held back a place that had been whole.

**Fix.** `Recovery.staysOut`. Such a copy is gone through once the shard serves, and its values go to `lost+found/`.

| the shard | leaves out |
| --- | --- |
| still has its majority | every copy that may be from before a recovery, even one of unknown age |
| has lost it, and a member survives | a copy that is known to be. At first that was only a former member's, and [orphans and set-aside disks followed](orphan-brings-back-given-up-put.md). So did [copies of unknown age](second-recovery-merges-undated-copy.md) |
| has no member left | none |

**What remained.** A merge comes before its proof. So if a shard is held back, and the servers that were named as lost
then return after all, it serves with what was merged. That [did tear places](second-recovery-merges-undated-copy.md), until members took in no copy that may have been given up.

**Tests.** `TestForgetBringsBackNothingThatARecoveryGaveUp` and `TestASecondRecoveryMixesInNothingThatTheFirstGaveUp`. Both fail without the fix. The simulator's oracle stops judging a place at its first recovery, so no seed could show this.
