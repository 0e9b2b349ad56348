package planted

import "testing"

var spaceBugs = []bug{
	{"a space is called unknown without a read of the catalogue", "node/spacelookup.go",
		"missing := ok && !known", "missing := !known"},
	{"a drain ends with an open pledge", "node/rescue.go",
		"shards == 0 && n.cataloguer.pledgeIsOpen()", "false"},
	{"an old disk is proven without a read of the catalogue", "node/diskcheck.go",
		"!c.directory.cataloguer.checked", "false"},
	{"a new space's shards don't wait for the disk's check", "node/diskcheck.go",
		"	if c.allWorking {\n		for _, s := range c.shards.all[", "	if true {\n		for _, s := range c.shards.all["},
	{"a space is founded without a pledge", "node/catalogue.go",
		"c.pledgeIsOpen() || !c.node.DiskProven()", "true"},
	{"a disk pledges before a majority has checked it", "node/catalogue.go",
		"m.Pledge && !c.diskIsChecked()", "false"},
	{"a stopped space holds up a change of copies", "node/replication.go",
		`r.shards.of(r.shards.spaces.Named(""))`, "r.shards.all"},
	{"a message may be about another space", "node/shard.go",
		" && t.all[e.Shard].spaceID == e.Space", ""},
	{"views are taken from any catalogue", "node/directory.go",
		"d.learn(g.Views, d.inCommon(g))", "d.learn(g.Views, len(d.shards.all))"},
}

func TestBugsOfSpacesAreCaughtByScenes(t *testing.T) { requireScenesCatch(t, spaceBugs, "TestSpace") }
