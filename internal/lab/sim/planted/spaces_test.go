package planted

import "testing"

var spaceBugs = []bug{
	{"an old disk is proven without a read of the catalogue", "node/diskcheck.go",
		"!c.directory.cataloguer.checked", "false"},
	{"a new space's shards don't wait for the disk's check", "node/diskcheck.go",
		"	if c.allWorking {\n		for _, s := range c.shards.all[", "	if true {\n		for _, s := range c.shards.all["},
	{"a message may be about another space", "node/shard.go",
		" && t.all[e.Shard].spaceID == e.Space", ""},
}

func TestBugsOfSpacesAreCaughtByScenes(t *testing.T) { requireScenesCatch(t, spaceBugs, "TestSpace") }
