package planted

import "testing"

var farSeatBugs = []bug{
	{"a new member's region is not saved", "node/mover.go",
		"	m.members.recordRegions(c.Servers)\n", ""},
}

func TestBugsOfFarSeatsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, farSeatBugs, "PromisedDeadline|FarCopyReturns|FarCopySeldomReturns|NotTakenForAFarCopy|OnlyReadsWaitFor")
}
