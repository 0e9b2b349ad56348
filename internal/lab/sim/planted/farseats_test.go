package planted

import "testing"

var farSeatBugs = []bug{
	{"a read that waits says nothing of the far copy", "node/shown.go",
		"	r.shard.node.failover.far.time(r.shard, r.name, tag)\n", ""},
	{"a write waits for a majority to convict its far copy", "node/farseat.go",
		" || j.holdUp(s, id) >= timing.FarSilent)", ")"},
	{"a far copy returns over any link", "node/farreturn.go",
		"			ids.Add(id)\n", ""},
	{"a far copy returns however often it fails", "node/farreturn.go",
		"l.count > 1 &&", "l.count > 1000 &&"},
	{"a new member's region is not saved", "node/mover.go",
		"	m.members.recordRegions(c.Servers)\n", ""},
}

func TestBugsOfFarSeatsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, farSeatBugs, "PromisedDeadline|FarCopyReturns|FarCopySeldomReturns|NotTakenForAFarCopy|OnlyReadsWaitFor")
}
