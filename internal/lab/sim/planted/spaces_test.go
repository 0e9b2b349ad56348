package planted

import "testing"

var spaceBugs = []bug{
	{"a message may be about another space", "node/shard.go",
		" && t.all[e.Shard].spaceID == e.Space", ""},
}

func TestBugsOfSpacesAreCaughtByScenes(t *testing.T) { requireScenesCatch(t, spaceBugs, "TestSpace") }
