package spec

import "testing"

func TestRegions(t *testing.T) {
	check(t, "regions.pml", []search{
		{},
		{defines: "-DNEVER_MOVES", bug: true},
		{defines: "-DQUORUM_WILL_DO", bug: true},
		{defines: "-DNO_QUORUM", bug: true},
		{defines: "-DCOUNT_FORMER_MEMBERS", bug: true},
		{defines: "-DANSWER_WITHOUT_PULL", bug: true},
		{defines: "-DMAJORITY_RELEASES", bug: true},
	})
}
