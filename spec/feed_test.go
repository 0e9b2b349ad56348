package spec

import "testing"

func TestFeed(t *testing.T) {
	check(t, "feed.pml", []search{
		{long: true},
		{defines: "-DHIGHER_COUNTS", bug: true},
		{defines: "-DANY_VIEW", bug: true},
		{defines: "-DOLD_MEMBERS_ONLY", bug: true, long: true},
	})
}
