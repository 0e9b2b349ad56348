# A power cut and one damaged disk lost a transaction that both sound disks had

**Fixed.** Lost data. Found by the tester of the core.

**How it showed.** A put to a space with transactions was confirmed. The power failed on both followers, and then on the sequencer, which had synced one more proposal. That disk alone was damaged. The place stopped, and after `put-back` it had the older value. With that disk destroyed instead, the put survived.

**Cause.** A commit is confirmed while it is only in its place's proposal. A catch-up takes any higher tag, even if nobody can read its value. It saves a client's version that this displaces, but saved no record. So both readable copies of the commit were overwritten. A fill or a comparison that takes a tag alone did the same.

**Fix.** A displaced proposal is kept as a record of its own, and a write-off has a quorum store its commits before the place goes on (`update/displaced.go`). Three rules keep that from doing harm when the proposal is a lagging member's:

- The place's tombstones stay meanwhile, or a put in it could undo a delete.
- No round of GC ends that may have begun before the displacement. So the fence that a write-off needs also gives every member the highest such proposal.
- Its commits are left out if a later ballot has stored others in their place.

| other option | why not |
| --- | --- |
| Store the commits when the proposal is displaced | They may never be chosen, and the unreadable proposal may yet turn up |
| Put them into the write-off's first proposal | A proposal must have every commit after its base. Later ones that were stored would be hidden |
| Go on without an operator | The sound disks may have gone back in the power cut, [which nobody can tell](lone-damaged-write-after-power-cut.md) |

**Cost.** A `put-back` in the first 10 to 20 s after a displacement or a restart times out, and must be run again. A recovery from a lost majority keeps no displaced proposal, since that may be from before any number of deletes.

**Test.** `TestALostProposalCostsNoCommitThatSoundDisksHad` and the two after it, in the simulator, each with a planted bug; `spec/displaced.pml`.
