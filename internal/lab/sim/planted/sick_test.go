package planted

import "testing"

// No verdict bears on safety, so the seeds' oracle can't see these. The scenes of sick servers, or of one judge, must.
var sicknessBugs = []bug{
	{"an empty server doesn't test its disk", "node/prober.go",
		"if testing && p.synced >= p.written {", "if false {"},
	{"any number of servers are evicted", "placement/sick.go",
		"r.evicted < max((r.well+r.sick)/evictedShare, 1)", "true"},
	{"a sick majority is evicted", "placement/sick.go",
		" && r.well >= r.sick", ""},
	{"seats go to a server that is nearly full", "placement/sick.go",
		" || !in.takes(Balance)", ""},
	{"a sick server believes its own gossip", "node/mover.go",
		"m.members.sickness.Sick() || ", ""},
	{"a server that only gossips counts for a majority", "node/health.go",
		"!view.Quorum(reached)", "!view.Quorum(up)"},
	{"a starved region is voted out one by one", "node/holds.go",
		"case h.starved(region, id):", "case false:"},
	{"a starved region believes its own gossip", "node/heartbeats.go",
		" || h.starved(region, 0)", ""},
}

func TestSicknessBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, sicknessBugs, "TestSick", core+"/health")
}
