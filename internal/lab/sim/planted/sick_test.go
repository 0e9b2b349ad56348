package planted

import "testing"

// No verdict bears on safety, so the seeds' oracle can't see these. The scenes of sick servers, or of one judge, must.
var sicknessBugs = []bug{
	{"a sick server believes its own gossip", "node/mover.go",
		"m.members.sickness.Sick() || ", ""},
}

func TestSicknessBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, sicknessBugs, "TestSick", core+"/health")
}
