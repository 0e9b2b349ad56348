package spec

import "testing"

func TestUpdate(t *testing.T) {
	check(t, "update.pml", []search{
		{defines: "-DNO_HANDOVER"},
		{defines: "-DONE_PROPOSAL"},
		{defines: "-DNO_HANDOVER -DSTALE_BASE", bug: true},
		{defines: "-DNO_HANDOVER -DREDO", bug: true},
		{defines: "-DNO_HANDOVER -DNO_REREAD", bug: true},
		{defines: "-DNO_HANDOVER -DEARLY_REPLY", bug: true},
		{defines: "-DNO_HANDOVER -DLOST_VERSION", bug: true},
		{defines: "-DONE_PROPOSAL -DNO_TRAVEL", bug: true},
		{defines: "-DONE_PROPOSAL -DMIXED_VIEWS", bug: true},
		{long: true},
	})
}

func TestLostRecord(t *testing.T) {
	check(t, "lostrecord.pml", []search{
		{},
		{defines: "-DNO_FENCE", bug: true},
		{defines: "-DANY_START", bug: true},
		{defines: "-DMAJORITY", bug: true},
		{defines: "-DSTILL_LEARNING", bug: true},
		{defines: "-DSWEEP", long: true},
		{defines: "-DSWEEP -DMAJORITY", bug: true},
		{defines: "-DSWEEP -DANY_START", bug: true},
		{defines: "-DSWEEP -DOLD_SWEEP", bug: true},
		{defines: "-DSWEEP -DNEW_SWEEP", bug: true},
	})
}

func TestDisplacedProposal(t *testing.T) {
	check(t, "displaced.pml", []search{
		{},
		{defines: "-DANY_ROUND", bug: true},
		{defines: "-DCOLLECTS", bug: true},
	})
}

func TestOutcomes(t *testing.T) {
	check(t, "outcomes.pml", []search{
		{},
		{defines: "-DFORGET_QUIETLY", bug: true},
		{defines: "-DNO_FAILURES", bug: true},
		{defines: "-DREDATE_IN_DOUBT", bug: true},
		{defines: "-DRESUBMITTED", bug: true},
	})
}
