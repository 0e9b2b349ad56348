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
}

func TestBugsOfChangesOfCopiesAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, copiesBugs, "ChangeOfCopies")
}
