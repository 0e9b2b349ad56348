package planted

import "testing"

// releaseBugs let the last copy of a write go, or its last outside a home, or hide that a far copy lacks it.
var releaseBugs = []bug{
	{"a leaver takes no last copy", "rescue/handoff.go",
		", quorum.Set(h.Fleet.Leavers()).Without(h.Self))", ")"},
	{"the lag ignores a far copy's gap", "node/farlag.go",
		", s.unfilledFor())", ")"},
	{"the lag counts on a leaver that is gone", "node/farlag.go",
		"return UnboundedLag", "break"},
	{"the lag follows only a transaction's first object", "node/farcopy.go",
		"if f.steps == nil {", "if true {"},
	{"any stray copy excuses a keeper", "rescue/recovery.go",
		"found.Sum == c.Sum", "true"},
}

func TestReleaseBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, releaseBugs, "Release|FarCopy|AWarmUp")
}
