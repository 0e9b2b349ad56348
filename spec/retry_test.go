package spec

import "testing"

func TestConfirm(t *testing.T) {
	check(t, "confirm.pml", []search{
		{},
		{defines: "-DGROW", long: true},
		{defines: "-DTWO_CONFIRM", bug: true},           // a read returns what two of five have seen
		{defines: "-DLATE_CONFIRM", bug: true},          // a member confirms what it has reported as unseen
		{defines: "-DNO_BAR", bug: true},                // a report doesn't stop the read under way
		{defines: "-DONLY_ONE_MISSING", bug: true},      // a retry can't do without two members
		{defines: "-DGROW -DFORGETS_GROWTH", bug: true}, // it does without two that were once a quorum
	})
}

func TestCreate(t *testing.T) {
	check(t, "create.pml", []search{
		{},
		{defines: "-DNO_RULE", bug: true},        // a member is the first to store a tag under its floor
		{defines: "-DONLY_IF_ABSENT", bug: true}, // it does so while it still has the tombstone
		{defines: "-DCREATE_OVERWRITES", bug: true}, // the create counts as overwriting the put
		{defines: "-DNO_CATCH_UP", bug: true},       // the GC leaves the put on one member
		{defines: "-DTRUSTS_ANY_SENDER", bug: true}, // a value is taken from a server whose disk the GC didn't look at
		{defines: "-DREDATE"},
		{defines: "-DREDATE -DEARLY_LEAP", bug: true}, // a tombstone is moved up before its collection has ended
		{defines: "-DREAD_FIRST", bug: true},          // the add reads before it learns of the GC
	})
}

func TestVoteFile(t *testing.T) {
	check(t, "votefile.pml", []search{
		{},
		{defines: "-DOVERWRITES_FIRST", bug: true}, // a slot is overwritten before it is given up
		{defines: "-DCLAIMS_FIRST", bug: true},     // the file is believed before it is filled again
		{defines: "-DSENDS_FIRST", bug: true},      // a vote leaves before its record is kept
	})
}

func TestDeparture(t *testing.T) {
	check(t, "departure.pml", []search{
		{},
		{defines: "-DCOARSE", long: true},
		{defines: "-DTRUSTS_JOINT", bug: true}, // a sleeper omits the leaver of a handover in which it may have been filled
		{defines: "-DCOARSE -DDROPS_DEPARTURES", bug: true}, // a leaver says nothing of earlier departures
	})
}
