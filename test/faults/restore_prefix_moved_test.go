package faults

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

func TestARestoreOfAPrefixBringsNoMovedObjectBack(t *testing.T) {
	g := startGameSpace(t)
	copiesAfterRestore := func(order, prefix string) int {
		g.commit(client.Put("waiting/"+order, nil))
		folder := t.TempDir()
		_, err := backup.Take(bounded(t), g.db, folder, prefix, restoreOptions)
		must(t, err)
		b, err := backup.Open(bounded(t), folder, nil)
		must(t, err)
		g.commit(client.Delete("waiting/"+order), client.Put("done/"+order, nil))
		_, err = b.Restore(bounded(t), g.db, backup.Keep, restoreOptions)
		must(t, err)
		objects, err := g.game.SnapshotPlace(bounded(t), order, "")
		must(t, err)
		return len(objects)
	}
	if n := copiesAfterRestore("{first}", ""); n != 1 {
		t.Errorf("after the restore of a whole backup, the place has %d objects", n)
	}
	if copiesAfterRestore("{second}", "waiting/") == 2 {
		t.Error("the order is both waiting and done")
	}
}

// Each object moves between the two ends of a listing of several pages, which then misses some of the places.
func TestARestoreKeepsPlacesWhoseOnlyObjectsMove(t *testing.T) {
	t.Parallel()
	const places = 24
	g := startGameSpace(t)
	for i := range places {
		g.commit(client.Put(fmt.Sprintf("saved/{%d}", i), nil))
	}
	b := backedUp(t, g.db)
	for first := 0; first < 3000; first += 100 {
		var steps []client.Step
		for i := range 100 {
			steps = append(steps, client.Put(fmt.Sprint("middle/{filler}/", first+i), nil))
		}
		g.commit(steps...)
	}
	var movers sync.WaitGroup
	var restored atomic.Bool
	for i := range places {
		here, there := fmt.Sprintf("a/{%d}", i), fmt.Sprintf("z/{%d}", i)
		g.commit(client.Delete(fmt.Sprintf("saved/{%d}", i)), client.Put(here, nil))
		movers.Go(func() {
			for ; !restored.Load(); here, there = there, here {
				if _, err := g.game.Commit(bounded(t), client.Delete(here), client.Put(there, nil)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	out, err := b.Restore(bounded(t), dial(t, g.Target()), backup.Keep, restoreOptions)
	restored.Store(true)
	if movers.Wait(); err != nil || out.Written > 0 {
		t.Errorf("keep did %+v: %v", out, err)
	}
}

func TestASavedValueDoesNotKeepItsPlaceFromBeingRestored(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	g.commit(client.Put("{bank}/ada", nil), client.Put("{bank}/bob", nil))
	b := backedUp(t, g.db)
	for _, existing := range []backup.Existing{backup.Keep, backup.Overwrite} {
		g.commit(client.Delete("{bank}/ada"), client.Delete("{bank}/bob"), client.Put("lost+found/{bank}/ada.01", nil))
		if out, err := b.Restore(bounded(t), g.db, existing, restoreOptions); err != nil || out.Written != 2 {
			t.Errorf("%s did %+v: %v", existing, out, err)
		}
	}
}

func TestARestoreKeepsAPlaceThatChangesAfterItsListing(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	g.commit(client.Put("waiting/{order}", nil))
	b := backedUp(t, g.db)
	c := overtaken{g.db, new(int), func() { g.commit(client.Delete("waiting/{order}"), client.Put("done/{order}", nil)) }}
	out, err := b.Restore(bounded(t), c, backup.Overwrite, restoreOptions)
	must(t, err)
	if objects, err := g.game.SnapshotPlace(bounded(t), "{order}", ""); err != nil || len(objects) != 1 || len(out.LeftOutOf) != 1 {
		t.Errorf("the place has %v, %v, after %+v", objects, err, out)
	}
}
