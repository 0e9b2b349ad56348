package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestNoPowerCutLeavesANewChangeOnAnOlderFormat(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := mustOpen(t, small(fs))
	id := r.ID()
	must(t, r.Close())
	must(t, r.folder.write(identityFile, identity{oldestFormat, id, ""}.encode()))

	var cuts []*vfs.MemFS
	r = mustOpen(t, small(before(fs, func(op errorfs.Op) error {
		if isWrite(op) {
			cuts = append(cuts, powerCut(fs, uint64(len(cuts))), powerCut(fs, uint64(len(cuts)+1)), powerCut(fs, uint64(len(cuts)+2)))
		}
		return nil
	})))
	must(t, r.sync(r.Put(0, "old", version(1, 10))))
	if who, _, _ := r.identity(); who.format != oldestFormat {
		t.Fatalf("a start and a commit have made the format %d", who.format)
	}
	cuts = nil
	r.RaiseFormat()
	must(t, r.sync(r.Put(0, "new", version(2, 10))))
	must(t, r.Close())

	raised := 0
	for i, cut := range append(cuts, powerCut(fs, 0)) {
		r := mustOpen(t, small(cut))
		who, _, err := r.identity()
		must(t, err)
		hasOld, hasNew := r.index.get(object{0, "old"}).size > 0, r.index.get(object{0, "new"}).size > 0
		if who.id != id || !hasOld || hasNew && who.format != diskFormat {
			t.Fatalf("after cut %d the identity is %+v, and it has the objects: %v, %v", i, who, hasOld, hasNew)
		}
		if must(t, r.Close()); hasNew {
			raised++
		}
	}
	if raised == 0 {
		t.Error("the change was never stored")
	}
}
