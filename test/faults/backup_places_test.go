package faults

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

// gameSpace is a cluster with a space of one shard that has transactions.
type gameSpace struct {
	testCluster
	db, game *client.Client
}

func startGameSpace(t *testing.T) gameSpace {
	c := start(t, cluster.Options{Shards: 1})
	db := dial(t, c.Target())
	_, err := db.CreateSpace(bounded(t), client.SpaceInfo{Name: "game", Shards: 1, Transactions: true})
	must(t, err)
	return gameSpace{c, db, db.Space("game")}
}

func (g gameSpace) commit(steps ...client.Step) {
	g.t.Helper()
	_, err := g.game.Commit(bounded(g.t), steps...)
	must(g.t, err)
}

// places lists the places as a backup does, and calls between after each page.
func (g gameSpace) places(prefix string, limit int, between func()) (places []string) {
	for cursor := ""; ; between() {
		page, err := g.game.ListPageWithDeleted(bounded(g.t), prefix, cursor, limit)
		must(g.t, err)
		for _, name := range page.Names {
			places = append(places, space.PlaceOf(name))
		}
		if cursor = page.Cursor; cursor == "" {
			return slices.Sorted(slices.Values(places))
		}
	}
}

func TestABackupFindsAPlaceWhoseOnlyObjectMoves(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	g.commit(client.Put("player", nil))
	g.commit(client.Put("waiting/{order}", nil))
	moved := false
	places := g.places("", 1, func() {
		if moved {
			return
		}
		moved = true
		g.commit(client.Delete("waiting/{order}"), client.Put("done/{order}", nil))
		var raise client.Raise // which collects whatever is old enough
		eventually(t, "the tombstone to be collected", func() (err error) {
			if raise.Left == 0 {
				raise = client.Raise{Space: "game", Floor: g.db.Clock()}
			}
			if raise, err = g.db.RaiseVersions(bounded(t), raise); err != nil {
				return err
			}
			for _, s := range g.Servers() {
				if g.metric(s, "theseus_tombstones_dropped_total") == 0 {
					return fmt.Errorf("%s has dropped none", s.Name)
				}
			}
			return nil
		})
	})
	if !moved || !slices.Equal(places, []string{"player", "{order}"}) {
		t.Errorf("it found %q", places)
	}
}

func TestABackupListsEachPlaceOfALargeShardOnce(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	var want []string
	for room := range 100 {
		want = append(want, fmt.Sprintf("{%02d}", room))
		steps := make([]client.Step, 100)
		for i := range steps {
			steps[i] = client.Put(fmt.Sprint("bag/", 99-room, "/", want[room], i), nil)
		}
		g.commit(steps...)
	}
	g.commit(client.Put("secret/{elsewhere}", nil))
	for _, limit := range []int{7, 100, 0} {
		if places := g.places("bag/", limit, func() {}); !slices.Equal(places, want) {
			t.Errorf("in pages of %d, it found %q", limit, places)
		}
	}
}

func TestARestoreMixesNoPlace(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	put := func(name, value string) client.Step { return client.Put(name, []byte(value)) }
	expect := func(when, place string, want map[string]string) {
		objects, err := g.game.SnapshotPlace(bounded(t), place, "")
		if must(t, err); !maps.EqualFunc(objects, want, func(o client.Object, value string) bool { return string(o.Value) == value }) {
			t.Errorf("%s, %s has %q", when, place, slices.Sorted(maps.Keys(objects)))
		}
	}
	g.commit(put("{moved}/ada", "sword"))
	g.commit(put("{sold}/potion", "1"), put("{sold}/gold", "0"))
	g.commit(put("{begun}/credit", "1"), put("{begun}/debit", "-1"))
	b, opts := backedUp(t, g.db), restoreOptions
	opts.LowerVersions = true // or it would wait for the tombstones to go
	g.commit(client.Delete("{moved}/ada"), put("{moved}/bob", "sword"))
	g.commit(client.Delete("{sold}/potion"), put("{sold}/gold", "5"))
	g.commit(client.Delete("{begun}/debit")) // as an interrupted restore would leave it

	if out, err := b.Restore(bounded(t), g.db, backup.Overwrite, opts); !errors.Is(err, backup.ErrMixedPlace) || out.Written > 0 {
		t.Errorf("overwrite did %+v: %v", out, err)
	}
	out, err := b.Restore(bounded(t), g.db, backup.Keep, opts)
	if must(t, err); out.Written != 1 || out.Kept != 2 || out.LeftOut != 2 || len(out.LeftOutOf) != 2 {
		t.Errorf("keep did %+v", out)
	}
	expect("after keep", "{moved}", map[string]string{"{moved}/bob": "sword"})
	expect("after keep", "{sold}", map[string]string{"{sold}/gold": "5"})
	expect("after keep", "{begun}", map[string]string{"{begun}/credit": "1", "{begun}/debit": "-1"})

	g.commit(client.Delete("{moved}/bob"))
	_, err = b.Restore(bounded(t), g.db, backup.Overwrite, opts)
	must(t, err)
	expect("after overwrite", "{moved}", map[string]string{"{moved}/ada": "sword"})
	expect("after overwrite", "{sold}", map[string]string{"{sold}/potion": "1", "{sold}/gold": "0"})
}

func TestAnOverwriteLeavesNoNewerValueInPlaceOfAnExpiredOne(t *testing.T) {
	t.Parallel()
	const life = 5 * time.Second
	g := startGameSpace(t)
	g.commit(client.Put("{auction}/purse", []byte("100")), client.Put("{auction}/bid", []byte("0"), client.TTL(life)))
	b := backedUp(t, g.db)
	g.commit(client.Put("{auction}/purse", []byte("60")), client.Put("{auction}/bid", []byte("40")))
	time.Sleep(life)
	if out, err := b.Restore(bounded(t), g.db, backup.Overwrite, restoreOptions); !errors.Is(err, backup.ErrMixedPlace) || out.Written > 0 {
		t.Errorf("overwrite did %+v: %v", out, err)
	}
}

// Values may be damaged, or too large for the restore's link.
func TestARestoreFetchesNoValueOfAPlaceThatLacksNothing(t *testing.T) {
	t.Parallel()
	const size = 200 << 10
	g := startGameSpace(t)
	g.commit(client.Put("{room}/mesh", make([]byte, size)))
	b := backedUp(t, g.db)
	for _, existing := range []backup.Existing{backup.Keep, backup.Overwrite} {
		db := dial(t, g.Target())
		out, err := b.Restore(bounded(t), db, existing, restoreOptions)
		if must(t, err); out.Kept+out.Written != 1 || db.Stats().BytesReceived >= size {
			t.Errorf("%s did %+v, and fetched %d bytes", existing, out, db.Stats().BytesReceived)
		}
	}
}

// overtaken is a cluster in which something happens once a restore has listed a space, and turns to it again.
type overtaken struct {
	*client.Client
	turns   *int
	happens func()
}

func (c overtaken) Space(name string) *client.Client {
	if *c.turns++; *c.turns == 2 {
		c.happens()
	}
	return c.Client.Space(name)
}

func TestARestoreKeepsAPlaceWhoseNewObjectItsListingMissed(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	g.commit(client.Put("{room}/floor", nil), client.Put("{room}/ada/sword", nil))
	b := backedUp(t, g.db)
	g.commit(client.Delete("{room}/ada/sword"))
	c := overtaken{g.db, new(int), func() { g.commit(client.Put("{room}/bob/sword", nil)) }}
	if out, err := b.Restore(bounded(t), c, backup.Keep, restoreOptions); err != nil || out.Written > 0 {
		t.Errorf("keep did %+v: %v", out, err)
	}
}

// Only so many such places are read at once, and the others start over when their turns come.
func TestABackupHasEveryPlaceOfSeveralPages(t *testing.T) {
	t.Parallel()
	const places, each, size = 40, 2, 260 << 10
	g := startGameSpace(t)
	for i := range places * each {
		_, err := g.game.Put(bounded(t), fmt.Sprintf("{%d}/%d", i/each, i), make([]byte, size))
		must(t, err)
	}
	opts := restoreOptions
	opts.Parallel = places
	m, err := backup.Take(bounded(t), g.db, filepath.Join(t.TempDir(), "backup"), "", opts)
	if err != nil || m.Objects != places*each || m.Bytes != places*each*size {
		t.Errorf("the backup has %+v: %v", m.Tally, err)
	}
}
