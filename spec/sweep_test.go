package spec

import "testing"

func TestSweep(t *testing.T) {
	check(t, "sweep.pml", []search{
		{defines: "-DNO_HANDOVER -DONE_RIVAL"},
		{defines: "-DNO_HANDOVER -DONE_RIVAL -DUNBOUND", bug: true},
		{defines: "-DNO_HANDOVER -DONE_RIVAL -DONLY_PROPOSALS", bug: true},
		{defines: "-DNO_HANDOVER -DNO_RIVAL -DOWN_BALLOT", bug: true},
		{defines: "-DNO_HANDOVER -DNO_RIVAL -DEARLY_CLOSE", bug: true},
		{defines: "-DPLAIN -DNO_HANDOVER -DONE_RIVAL"},
		{defines: "-DPLAIN -DNO_HANDOVER -DNO_RIVAL -DUNSEEN", bug: true},
		{defines: "-DPLAIN -DNO_HANDOVER -DONE_RIVAL -DTWO_EXPIRIES", bug: true},
		{defines: "-DPLAIN -DNO_RIVAL", long: true},
		{defines: "-DPLAIN -DNO_HANDOVER", long: true},
		{defines: "-DCLOSED -DONE_RIVAL -DNO_TRAVEL", bug: true, long: true},
		{defines: "-DCLOSED -DONE_RIVAL -DMIXED_VIEWS", bug: true, long: true},
		{defines: "-DCLOSED -DONE_RIVAL", long: true},
		{defines: "-DNO_RIVAL", long: true},
		{defines: "-DNO_HANDOVER", long: true},
	})
}
