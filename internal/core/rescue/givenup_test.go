package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

func TestAnOrphanMixesNothingThatWasGivenUpWithALaterCopy(t *testing.T) {
	const recovered = 2 + quorum.RecoveryLeap
	outsider := reconfig.Record{View: stable(recovered, 2, 3, 4)}
	put, update := version(9), version(5)
	update.Tag.RMW = 1<<32 + 1
	disk := reconfig.Page{AsOf: reconfig.Oldest, UpTo: 3, Objects: []reconfig.Object{{Name: "k", Version: put}, {Name: "new", Version: put}}}
	later := reconfig.Page{AsOf: recovered + 1, UpTo: recovered + 1, Objects: []reconfig.Object{{Name: "k", Version: update}}}

	if !merged(outsider, disk).Salvage.GivenUp() {
		t.Error("an orphan of the disk alone doesn't count as given up")
	}
	for order, s := range map[string]heirStage{"the disk first": merged(outsider, disk, later), "the disk last": merged(outsider, later, disk)} {
		if s.Copy().Entry("k").Tag != update.Tag || !s.Copy().Entry("new").Tag.IsZero() {
			t.Errorf("%s: a put that was given up is in its place", order)
		}
		if s.Salvage.GivenUp() {
			t.Errorf("%s: a recovery would leave the later copy out", order)
		}
		for _, o := range disk.Objects {
			if s.Copy().Entry(s.LostAndFound(reconfig.VersionedName(o.Name, put.Tag))).Tag != put.Tag {
				t.Errorf("%s: %q is not saved", order, o.Name)
			}
		}
	}
	if whole := (reconfig.Page{AsOf: 3, UpTo: 3, Horizon: afterGC, Objects: disk.Objects}); merged(outsider, whole, later).rescue.vouchedFor().Fence != 0 {
		t.Error("an orphan that has given way to a partial copy passes for whole")
	}
	members := reconfig.Dated(outsider.View, 2, reconfig.Oldest, 0)
	for age, upTo := range map[string]uint64{"since the recovery": recovered + 1, "that a member left with no record": members} {
		disk.UpTo = upTo
		for _, s := range []heirStage{merged(outsider, disk), merged(outsider, disk, later), merged(outsider, later, disk)} {
			if s.Copy().Entry("k").Tag != put.Tag || s.Salvage.GivenUp() {
				t.Errorf("a put on a disk %s is left out", age)
			}
		}
	}
}

func TestACopyWithNoRecordIsGivenUpUnlessTheViewNamesItsServer(t *testing.T) {
	const recovered = 2 + quorum.RecoveryLeap
	for name, c := range map[string]struct {
		view    quorum.View
		givenUp bool
	}{
		"members, after a recovery":   {stable(recovered, 1, 2, 9), false},
		"outsiders, after a recovery": {stable(recovered, 2, 3, 4), true},
		"outsiders, with no recovery": {stable(2, 2, 3, 4), false},
	} {
		s := merged(reconfig.Amnesia(c.view))
		s.rescue.setAside = []SetAsideCopy{{Disk: 1, Former: 9, AsOf: reconfig.Oldest}}
		if strays := Strays([]*Shard{s.rescue}); len(strays) != 2 || strays[0].GivenUp != c.givenUp || strays[1].GivenUp != c.givenUp {
			t.Errorf("%s: the copies are %+v", name, strays)
		}
	}
}

func (s heirStage) Alias(saved, name string) { s.saved[saved] = s.saved[name] }
