package planted

import "testing"

var voteBugs = []bug{
	{"a hung disk is a spare vote", "node/voters.go",
		" || server.sickness.Hung", ""},
	{"members that are apart are a majority", "node/voters.go",
		" && !v.apart(coordinator, id)", ""},
}

func TestBugsOfSpareVotesAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, voteBugs, "IsNoSpareVote|AreNoMajority")
}

var copiesBugs = []bug{
	{"a change of copies promises no version", "node/replication.go",
		"		r.adopt(Replication{Promised: c.version})\n", ""},
	{"three copies become four", "placement/resize.go",
		"p.Replicas > leastSafe+1", "false"},
	{"five copies become four", "placement/resize.go",
		"len(b.members) == leastSafe+2", "false"},
}

func TestBugsOfChangesOfCopiesAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, copiesBugs, "ChangeOfCopies")
}

var holdBugs = []bug{
	{"a neighbour forgets the dead in each stall", "node/neighbours.go",
		"h.Now() + timing.Gossip", "h.Now()"},
	{"the first server to return convicts the rest", "node/neighbours.go",
		"len(h.sought) > present", "false"},
	{"a member that was never met is in a dark region", "node/holds.go",
		"now >= f.members.graceUntil", "false"},
}

func TestBugsOfHoldsAreCaughtByScenes(t *testing.T) { requireScenesCatch(t, holdBugs, "TestStandIns") }

func TestAHoldWithoutEvidenceIsCaughtBySeeds(t *testing.T) {
	requireScenesCatch(t, []bug{{"no neighbour's word ends the hold after a cut", "node/neighbours.go",
		"return h.Misses(m.ID, id, now)", "return false"}}, "WhateverCameBefore")
}

var lateMoveBugs = []bug{
	{"a change of spaces outlives its caller", "node/spacechange.go",
		"c.node.Run(ch.giveUp)", ""},
	{"a slow move goes on top of a later one", "node/spaces.go",
		" && e.Home != home {", " && false {"},
}

func TestBugsOfLateMovesAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, lateMoveBugs, "InterruptedMove")
}

var waitBugs = []bug{
	{"a power cut begins the wait for a region again", "node/node.go",
		"	n.members.restoreAbsences()\n", ""},
}

func TestBugsOfWaitsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, waitBugs, "OnTimeAfterAPowerCut")
}
