# A recovery took a place for whole though it had a delete that had been given up

**Fixed.** A place served part of a transaction, and so lost an object, with no shard held back. Seed 60156 of `test/storm/recoveries` found it, among 108 lost majorities.

**How it showed.** A recovery gives up a commit that deletes an account and pays its gold to another. Later commits overwrite the other account. The shard loses its majority again, and the server that was given up returns and is drained into an orphan.
The last good copy is on a draining server, so that orphan is the heir and the good copy its witness. After `recover` the accounts were -16, 11 and 0, and the third should have been 5.

**Cause.** An orphan mixes places from both sides of a recovery, and counts on the proof to find what doesn't belong. The proof required the witness to have each of the heirs' values, but none of their tombstones, since it may have collected those.
A witness that has collected a tombstone has no value of that name either, and that was not checked.

**Fix.** `agreesWith` passes a tombstone that its witness lacks only if that is the first witness, and has no live value of the name. A later witness has collected none of its revisions' tombstones. The shard is then held back, as it is for a value that was given up.

| option | verdict |
| --- | --- |
| **The proof looks at tombstones too** | Chosen. It can only hold more shards back, and only those that have such a tombstone |
| An orphan keeps the two sides of a recovery apart | It would serve the place whole, with no operator. Still [not tried](second-recovery-merges-undated-copy.md) |

**Why the earlier scenes missed it.** Their given-up commits only added. And the tear needs every given-up value to have been overwritten since, or the place is held back for that value.

**Tests.** `TestASecondRecoveryServesNoDeleteThatTheFirstGaveUp`, on real processes, and two cases of `TestWhichPlacesAreProvedWhole`. All three fail without the fix. `spec/gapless.pml` has neither deletes nor a second recovery.
