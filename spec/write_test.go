package spec

import "testing"

func TestWrite(t *testing.T) {
	// The first attempt's coordinator is the member that leaves, and the retry's is one that stays.
	const leaver = "-DHANDOVER -DFIRST=2 -DRETRY=1 -DNO_READ"
	check(t, "write.pml", []search{
		{},
		{defines: "-DCOLLECT"},
		{defines: "-DRESTART", long: true},
		{defines: "-DLATE_VOTES -DRESTART", long: true},
		{defines: "-DLATE_VOTES -DCOLLECT", long: true},
		{defines: "-DUNSYNCED -DCOLLECT"},
		{defines: "-DUNSYNCED -DRESTART", long: true},
		{defines: leaver + " -DUNSYNCED", long: true},
		{defines: leaver, long: true},
		{defines: "-DHANDOVER -DFIRST=0 -DRETRY=3 -DNO_READ", long: true},
		{defines: "-DHANDOVER -DFIRST=0 -DRETRY=1", long: true},

		{defines: "-DSILENT_SECOND_TAG", bug: true},          // a retry takes a second tag while an attempt is silent
		{defines: "-DHIDDEN_SECOND_TAG", bug: true},          // the first coordinator stores a tag that no quorum knows of
		{defines: "-DREFUSED_IS_OVERWRITTEN", bug: true},     // a guess that lost is acknowledged all the same
		{defines: "-DREFUSES_ITSELF", bug: true},             // a retry takes its own tag for a rival's
		{defines: "-DCOLLECT -DAFTER_COLLECTION", bug: true}, // a retry stores its tag after the tombstone has gone
		{defines: "-DBATCHED", bug: true},                    // a retry is batched under another write's tag
		{defines: "-DNO_CUTOFF", bug: true},                  // members go on voting for the first attempt
		{defines: "-DLATE_ACK", bug: true},                   // the client heeds an attempt that it has abandoned
		{defines: "-DUNCONFIRMED_READ", bug: true},           // a read returns what only its own copy has seen
		{defines: "-DNO_BAR", bug: true},                     // a report doesn't stop the reads under way
		{defines: "-DRESTART -DFORGETS", bug: true},          // a restarted member makes a complete report

		{defines: "-DUNSYNCED -DVERDICT_IS_HOLDING", bug: true}, // a verdict counts as if its sender had synced

		{defines: "-DLATE_VOTES -DVOUCHES_EARLY", bug: true, long: true}, // a guess is logged as valid without a quorum's votes

		{defines: leaver + " -DNO_DEPARTURES", bug: true, long: true},  // a retry overlooks a member that has left
		{defines: leaver + " -DEMPTY_LOG", bug: true, long: true},      // that member hands on nothing
		{defines: leaver + " -DNO_INHERITANCE", bug: true, long: true}, // a fill doesn't carry the cutoff or the marks
	})
}
