# An older build started on this one's disks, and then couldn't serve a contended place

**Fixed.** Hang. Found by a tester of the fixes.

**How it showed.** A conditional put lost in a space with transactions, and all servers then went back to `a7246072` or `5a4d3dc6`. They started, and in that place every put ended as unknown and every get as unavailable.

**Cause.** A stored proposal had gained a field, and the disk's format was still 5. The older build couldn't decode the proposal, and dropped each new sequencer.

**Fix.** The format is 6, so an older build exits 1 before it touches the disk. A disk of format 5 is read as it is. It gets the new number, by a rename, ahead of the first commit after its server has had a peer's message about a shard, or has become a shard's only member (`server/format.go`).

**Rejected.** To raise the number at the start would close the way back for one server that is upgraded by mistake. A record of an unknown kind makes an older build exit too, but only after it has recorded a start.
To wait until a majority has been met is not safe: a member that reaches only one upgraded peer can still be sent what a majority has chosen.

**Cost.** Two upgraded servers that share a shard can't go back, even if it has five copies. Nor can a server that this build has made. Three more syncs, once.

**Tests.** `TestAnOlderReleaseRefusesUpgradedDisks` has real disks of four releases. `TestNoPowerCutLeavesANewChangeOnAnOlderFormat` has the crashes, and `TestAMixedUpgradeIsRefused` the way back.
