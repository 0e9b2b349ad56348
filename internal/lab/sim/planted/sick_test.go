package planted

import "testing"

// No verdict bears on safety, so the seeds' oracle can't see these. The scenes of sick servers, or of one judge, must.
var sicknessBugs = []bug{
	{"a server is not compared with its region", "health/judge.go",
		"if lateness < timing.SickLate+2*like.Late ||", "if lateness < timing.SickLate ||"},
	{"one slow peer condemns a server", "health/probes.go",
		"each[(len(each)-1)/2]", "each[len(each)-1]"},
	{"a slow disk is not counted", "health/judge.go",
		"j.disk.add(own.Sync)", "j.disk.add(0)"},
	{"an empty server doesn't test its disk", "node/prober.go",
		"if testing && p.synced >= p.written {", "if false {"},
	{"a moment's sickness evicts", "health/judge.go",
		"j.lateFor >= timing.SickLasting &&", ""},
	{"the probation doesn't grow", "health/judge.go",
		"now-j.lateAt >= probation[j.strikes]:", "now-j.lateAt >= probation[min(j.strikes, lastingStrikes)]:"},
	{"slow neighbours take turns at being sick", "health/judge.go",
		"if j.lateness(lately, now) >= timing.SickLate {", "if false {"},
	{"calls don't go around a sick server", "health/health.go",
		"return p.RTT + p.Lag + timing.SickLag", "return p.RTT + p.Lag"},
	{"any number of servers are evicted", "placement/sick.go",
		"r.evicted < max((r.well+r.sick)/evictedShare, 1)", "true"},
	{"a sick majority is evicted", "placement/sick.go",
		" && r.well >= r.sick", ""},
	{"seats go to a server that is nearly full", "placement/sick.go",
		" || !in.takes(Balance)", ""},
	{"a sick server is the source of its own eviction", "reconfig/gather.go",
		".Sick != health.Well\n", ".Sick != health.Well && false\n"},
	{"a sick server believes its own gossip", "node/mover.go",
		"m.members.sickness.Sick() || ", ""},
	{"a server that only gossips counts for a majority", "node/health.go",
		"!view.Quorum(reached)", "!view.Quorum(up)"},
	{"a starved region is voted out one by one", "node/holds.go",
		"case h.starved(region, id):", "case false:"},
	{"a starved region believes its own gossip", "node/heartbeats.go",
		" || h.starved(region, 0)", ""},
	{"a starved cluster waits for its dead", "health/lagging.go",
		"timing.SickLate+2*usual", "timing.SickLate"},
	{"a slow region keeps its clients", "health/judge.go",
		"	j.reviewLag(now)\n", ""},
}

func TestSicknessBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, sicknessBugs, "TestSick", core+"/health")
}
