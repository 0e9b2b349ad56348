# Calls that only asked for a deleted name kept a restore from finishing

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** Names of the backup were deleted in the target, and an application kept sending conditional deletes and changes of expiry for them, which fail and write nothing. Plain reads did the same, if they came several times a second.
`restore --existing keep` gave up after `--wait` and exited 1, with those names absent. No version fell.

**Cause.** A conditional put follows on from the name's tombstone, so the restore waits for that to be collected. Each failed update renews the name's proposal, and a tombstone stays while there is one. Nor does a copy drop a tombstone that is in use.

**Fix.** Two rules, which hold only for 30 s after a restore has asked for a floor (`update/redate.go`).

1. A proposal holds up a tombstone because its version may yet be stored. One that has no version no longer does.
2. If a tombstone has been through a collection, and stays only because it is in use, a member that has it moves it up to `Collected`. It does so by an update, so no create is overwritten.
   The result is what a delete of the absent object would give, had the tombstone been dropped, and is safe for the same reason.

To let any create leap from an old tombstone to `Collected` is wrong. While the object was live, a slow plain write may have been stored between the two, and only that tombstone's own collection rules that out.

**Cost.** None outside a restore. During one, such a name costs one more update. There is no new message or record, and a shard with a member of an older build waits as it did.

**Tests.** `TestFailingConditionsDoNotKeepATombstone` and `TestRaisedFloorsInAStorm`, in the simulator. `spec/create.pml` has the second rule, and the early leap as a planted bug.
