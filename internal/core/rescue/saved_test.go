package rescue

import (
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A saved version is far younger than its tag, so a collection above that tag says nothing about it.
func TestAMergeKeepsADisplacedVersionWithAnOldTag(t *testing.T) {
	v := version(9)
	name := fmt.Sprintf("lost+found/k.%x.0", v.Tag.Append(nil))
	whole, disk := reconfig.Page{AsOf: 3, Horizon: afterGC}, reconfig.Page{AsOf: reconfig.Oldest, Objects: []reconfig.Object{{Name: name, Version: v}}}
	for _, pages := range [][]reconfig.Page{{whole, disk}, {disk, whole}} {
		if merged(reconfig.Record{View: stable(2, 2, 3, 4)}, pages...).Copy().Entry(name).Tag != v.Tag {
			t.Error("the saved version is gone")
		}
	}
}

func TestAVersionIsLeftInDoubtAgainAfterItsDelete(t *testing.T) {
	s, o := merged(reconfig.Record{View: stable(2, 2, 3, 4)}), reconfig.Object{Name: "k", Version: version(9)}
	s.Copy().Keep(s.rescue.inDoubtName(o.Name, o.Version.Tag), register.Version{Tag: register.Tag{Time: 20}, Value: register.Value{Deleted: true}})
	s.rescue.saveInDoubt(&merge{}, o)
	if saved, _ := s.Copy().Entries("", 10, func(e register.Entry) bool { return !e.Deleted }); len(saved) != 1 {
		t.Errorf("the copy has %v", saved)
	}
}
