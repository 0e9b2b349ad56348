package planted

import "testing"

// releaseBugs let the last copy of a write go, or its last outside a home, or hide that a far copy lacks it.
var releaseBugs = []bug{
	{"the lag follows only a transaction's first object", "node/farcopy.go",
		"if f.steps == nil {", "if true {"},
}

func TestReleaseBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, releaseBugs, "Release|FarCopy|AWarmUp")
}
