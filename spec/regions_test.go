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

func TestBlind(t *testing.T) {
	check(t, "blind.pml", []search{
		{},
		{defines: "-DNEVER_BLIND", bug: true},
		{defines: "-DNEVER_DOUBTS", bug: true},
		{defines: "-DNOT_INHERITED", bug: true},
	})
}

func TestShown(t *testing.T) {
	check(t, "shown.pml", []search{
		{},
		{defines: "-DNEVER_EXPIRES_ALONE", bug: true},
		{defines: "-DANY_WORD_CLEARS", bug: true},
		{defines: "-DTRACK_FROM_THE_END", bug: true},
		{defines: "-DLIST_UNSYNCED", bug: true},
		{defines: "-DIGNORE_AHEAD", bug: true},
		{defines: "-DANY_EXPIRY_SHOWS", bug: true},
	})
}
