package planted

import "testing"

// releaseBugs let the last copy of a write go, or its last outside a home, or hide that a far copy lacks it.
var releaseBugs = []bug{
	{"a warm-up is dropped unasked", "reconfig/release.go",
		"return lv.copy.Names() == 0", "return true"},
	{"a warm-up has no record", "reconfig/state.go",
		"= 0, l.record.View.Current.Number+1", "= 0, 0"},
	{"a leaver takes no last copy", "rescue/handoff.go",
		", quorum.Set(h.Fleet.Leavers()).Without(h.Self))", ")"},
	{"an orphan goes on the word of the home", "reconfig/release.go",
		"|| lv.keptForItsRegion()", "|| lv.keptForItsRegion() && !lv.Orphaned()"},
	{"a leaver is kept only if its shard survives a region", "reconfig/refresh.go",
		"if !lv.copy.HasHome() ||", "if !lv.copy.SurvivesRegion() ||"},
	{"a new far copy passes for complete", "reconfig/warm.go",
		"nc.consentWarmed(members)", "nc.consent(members, 0)"},
	{"a far copy that takes its seat back passes for complete", "reconfig/reclaim.go",
		"nc.consentWarmed(members)", "nc.consent(members, 0)"},
	{"a mark forgets the earlier far copies", "quorum/standin.go",
		"c.MarkOf(member).predecessors()", "Set{}"},
	{"a far copy is removed without a trace", "reconfig/marks.go",
		"heirs = append(heirs, far...)", ""},
	{"a complete far copy takes its mark off without a pull", "reconfig/marks.go",
		"(!l.copy.HasHome() || l.caughtUpIn", "(true || l.caughtUpIn"},
	{"the lag ignores a far copy's gap", "node/farlag.go",
		", s.unfilledFor())", ")"},
	{"the lag counts on a leaver that is gone", "node/farlag.go",
		"return UnboundedLag", "break"},
	{"the lag follows only a transaction's first object", "node/farcopy.go",
		"if f.steps == nil {", "if true {"},
	{"any stray copy excuses a keeper", "rescue/recovery.go",
		"found.Sum == c.Sum", "true"},
	{"an orphan keeps what no member has", "reconfig/pull.go",
		"run.narrow(p.lacked)", "run.narrow(nil)"},
	{"a far copy that missed a collection blocks its server", "reconfig/sift.go",
		"s.OrphanIfFormer()", ""},
	{"a far copy that was never filled blocks its server", "reconfig/reclaim.go",
		" || nc.copy.HasHome()", ""},
	{"an orphan blocks the last server outside the home", "reconfig/sift.go",
		"s.sifter.begin()", ""},
}

func TestReleaseBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, releaseBugs, "Release|FarCopy|AWarmUp")
}
