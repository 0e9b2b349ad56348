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
	{"a home waits for its dark far region", "node/review.go",
		"slices.Concat(sus.outs, sus.dark)", "sus.outs"},
	{"a newcomer at home is passed over", "node/failover.go",
		" || s.cannotWaitFor(id) && h.Declines(id, now)", ""},
}

func TestHomeBugsAreCaughtByScenes(t *testing.T) { requireScenesCatch(t, homeBugs, "TestHomes") }

// homeTimeBugs have the cluster clock overlook a home's majority.
var homeTimeBugs = []bug{
	{"a cut-off home saves no time", "clock/saved.go",
		"c.voters.everySpace().anyMajority(", "c.voters.anyMajority("},
}

func TestHomeTimeBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, homeTimeBugs, "AWord.*CutOffHome|CutOffHome(Adds|Keeps)|HomeUsedAlone")
}
