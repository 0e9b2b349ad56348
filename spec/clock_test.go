package spec

import "testing"

func TestClock(t *testing.T) {
	check(t, "clock.pml", []search{
		{},
		{defines: "-DLINKED", bug: true},
		{defines: "-DEARLIER_OF_TWO", bug: true},
		{defines: "-DBELIEVE_TIMER", bug: true},
		{defines: "-DTWO_WRONG"},
		{defines: "-DTWO_WRONG -DSTEP_ON_QUORUM", bug: true},
		{defines: "-DTWO_WRONG -DWALLS_AFTER_FREEZE", bug: true},
	})
}

func TestTimeLines(t *testing.T) {
	check(t, "timeline.pml", []search{
		{},
		{defines: "-DRESTARTS=3", long: true},
		{defines: "-DONE_LINE", bug: true},
		{defines: "-DUNSETTLED", bug: true},
		{defines: "-DVOUCH_TWICE", bug: true},
		{defines: "-DLATEST_RIVAL", bug: true},
		{defines: "-DCONTEST_ANY", bug: true},
	})
}
