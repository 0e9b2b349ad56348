package spec

import "testing"

func TestChainOfPuts(t *testing.T) {
	check(t, "chain.pml", []search{
		{},
		{defines: "-DHAND_BACK"},
		{defines: "-DHAND_BACK -DSHORT_PART", bug: true},
		{defines: "-DOVERLAP", bug: true},
		{defines: "-DNO_CEILING", bug: true},
		{defines: "-DNO_INHERIT", bug: true},
		{defines: "-DNO_EVIDENCE", bug: true},
		{defines: "-DRELAY_RETRY", bug: true},
		{defines: "-DIN_DOUBT", bug: true},
		{defines: "-DCLIENT_RETRY", bug: true},
		{defines: "-DSHORT_RANGE", bug: true},
	})
}

func TestChainOfUpdates(t *testing.T) {
	check(t, "after.pml", []search{
		{},
		{defines: "-DADDS"},
		{defines: "-DADDS -DANY_OUTCOME", bug: true},
		{defines: "-DNO_RECORD", bug: true},
		{defines: "-DNO_FENCE", bug: true},
		{defines: "-DVOID_FORGOTTEN", bug: true},
		{defines: "-DADDS -DLAST_WITHDRAWN", bug: true},
	})
}
