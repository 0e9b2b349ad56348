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

func TestOutcomes(t *testing.T) {
	check(t, "outcomes.pml", []search{
		{},
		{defines: "-DFORGET_QUIETLY", bug: true},
		{defines: "-DNO_FAILURES", bug: true},
		{defines: "-DREDATE_IN_DOUBT", bug: true},
		{defines: "-DRESUBMITTED", bug: true},
	})
}
