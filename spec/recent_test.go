package spec

import "testing"

func TestRecentChanges(t *testing.T) {
	check(t, "recent.pml", []search{
		{long: true},
		{defines: "-DNO_SUM", bug: true},
		{defines: "-DEARLY_DIGEST", bug: true},
		{defines: "-DNO_FETCH", bug: true},
		{defines: "-DMOVING", bug: true},
		{defines: "-DRESUME_LISTED", bug: true},
		{defines: "-DEARLY_END", bug: true},
	})
}
