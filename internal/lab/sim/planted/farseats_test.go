package planted

import "testing"

var farSeatBugs = []bug{
	{"a write waits for a majority to convict its far copy", "node/farseat.go",
		" || j.holdUp(s, id) >= timing.FarSilent)", ")"},
	{"a new member's region is not saved", "node/mover.go",
		"	m.members.recordRegions(c.Servers)\n", ""},
}

func TestBugsOfFarSeatsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, farSeatBugs, "PromisedDeadline|FarCopyReturns|FarCopySeldomReturns|NotTakenForAFarCopy|OnlyReadsWaitFor")
}
