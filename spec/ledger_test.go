package spec

import "testing"

func TestLedger(t *testing.T) {
	check(t, "ledger.pml", []search{
		{long: true},
		{defines: "-DNO_BARRIER", bug: true},
		{defines: "-DNO_GAP", bug: true, long: true},
		{defines: "-DTORN", bug: true},
		{defines: "-DEARLY_TRIM", bug: true, long: true},
		{defines: "-DSWEEP", bug: true},
		{defines: "-DCOLLECT", long: true},
		{defines: "-DCOLLECT -DLATE_VOTES", bug: true, long: true},
		{defines: "-DRECOVER"},
		{defines: "-DRECOVER -DQUORUM_TRIM", bug: true},
		{defines: "-DRECOVER -DNO_PROPOSAL", bug: true},
		{defines: "-DRECOVER -DBEHIND", bug: true},
	})
}

func TestRetire(t *testing.T) {
	check(t, "retire.pml", []search{
		{},
		{defines: "-DAT_ONCE", bug: true},
		{defines: "-DPENDING", bug: true},
	})
}

func TestGapless(t *testing.T) {
	check(t, "gapless.pml", []search{
		{},
		{defines: "-DIN_STEP"},
		{defines: "-DNO_MARK", bug: true},
		{defines: "-DLATE_UNMARK", bug: true},
		{defines: "-DSTALE_PULL", bug: true},
		{defines: "-DNO_MAJORITY", bug: true},
		{defines: "-DALL_STORED", bug: true},
		{defines: "-DNO_AHEAD", bug: true},
	})
}
