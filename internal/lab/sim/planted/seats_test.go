package planted

import "testing"

var voteBugs = []bug{}

func TestBugsOfSpareVotesAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, voteBugs, "IsNoSpareVote|AreNoMajority")
}

var copiesBugs = []bug{}

func TestBugsOfChangesOfCopiesAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, copiesBugs, "ChangeOfCopies")
}

var holdBugs = []bug{}

func TestBugsOfHoldsAreCaughtByScenes(t *testing.T) { requireScenesCatch(t, holdBugs, "TestStandIns") }

func TestAHoldWithoutEvidenceIsCaughtBySeeds(t *testing.T) {
	requireScenesCatch(t, []bug{}, "WhateverCameBefore")
}

var lateMoveBugs = []bug{}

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
