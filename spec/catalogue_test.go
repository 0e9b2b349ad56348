package spec

import "testing"

func TestCatalogue(t *testing.T) {
	check(t, "catalogue.pml", []search{
		{long: true},
		{defines: "-DNO_COMPARE", bug: true},
		{defines: "-DCATALOGUE_FIRST", bug: true},
		{defines: "-DUNSYNCED_PLEDGE", bug: true},
		{defines: "-DLEAVES_PLEDGED", bug: true},
		{defines: "-DPROVEN_UNREAD", bug: true},
		{defines: "-DFOUNDS_AWAKE", bug: true},
	})
}
