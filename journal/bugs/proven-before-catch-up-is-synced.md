# A disk counted as proven before it had synced what its catch-up had learnt

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** By reading, and then in a scene of the simulator. A rebooted server learns that it has lost its seat, which is all the catch-up that such a copy needs. The witness vouched for the disk at once.
A kill before the next sync left a proven disk that still had the seat, and whatever old values it had. It could then vote in the old view, beside a member that had missed the handover. The scene shows that disk, and makes no stale read.

**Cause.** Only the catch-up of a member ended with a sync.

**Fix.** Once every shard has caught up, the node syncs before it says that the disk is proven (`catchUpIsSynced` in `core/node/catchup.go`).

**Cost.** A rebooted server is ready one sync later. Its shards vote as early as before.

**What else a restart forgets.** These were read, and lose nothing. `tooOld` is found again by each reclaim. Without `released`, `lastConsent`, `lastHold`, `rangeEnd` or `savedDisks`, a copy does less or repeats work.
A retraction begins again, and allows for the messages of earlier starts (`retraction.earliest`).

**Test.** `TestADiskIsProvenOnlyOnceWhatItHasLearntIsSynced`, in the simulator.
