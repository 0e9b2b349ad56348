package planted

import "testing"

// homeBugs give no wrong answer, but leave a shard in the wrong place.
var homeBugs = []bug{
	{"zones count for nothing", "placement/zone.go",
		"max(others+1-max((members-1)/2, 1), 0)", "0 * (others + members)"},
	{"a cut-off home takes its far copies in", "placement/plan.go",
		" || in.Region == p.space.Home && b.lastAbroad(out)", ""},
	{"any region will do for the far copy", "placement/home.go",
		"bit(at.region != s.space.Far)", "0"},
}

func TestHomeBugsAreCaughtByScenes(t *testing.T) { requireScenesCatch(t, homeBugs, "TestHomes") }

// homeTimeBugs have the cluster clock overlook a home's majority.
var homeTimeBugs = []bug{}

func TestHomeTimeBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, homeTimeBugs, "AWord.*CutOffHome|CutOffHome(Adds|Keeps)|HomeUsedAlone")
}
