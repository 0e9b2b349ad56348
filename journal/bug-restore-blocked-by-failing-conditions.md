# Conditions that fail on a deleted name keep a restore from finishing

**Open.** Failed calls. Found by a tester of the fixes.

**How it shows.** Names of the backup were deleted in the target, and an application keeps sending conditional deletes and changes of expiry for them, which fail and write nothing.
`restore --existing keep` gives up after `--wait` and exits 1, with those names absent. No version falls.

**Cause.** A conditional put follows on from the name's tombstone, so the restore waits for that to be collected. Each failed update renews the name's proposal, and a tombstone stays while there is one.

**Tried.** Nothing was built. To count the name as the application's would leave it absent with exit 0, and a plain put could overwrite a real write. The restore's advice now names calls that only try to write.

**To try.** Let a create on top of a tombstone take the later of that tombstone's time and its quorum's `Collected`. That changes the order of updates and plain writes, so it needs a model first.

**Test.** `TestFailingConditionsDoNotKeepATombstone`, which is expected to fail.
