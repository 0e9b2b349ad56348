package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func (c testCluster) createSpace(at *cluster.Server, name string, shards int) {
	c.t.Helper()
	_, err := c.pinned(at).CreateSpace(bounded(c.t), client.SpaceInfo{Name: name, Shards: shards})
	must(c.t, err)
}

// fillSpace gives enough objects to reach every shard their space's name as a value.
func fillSpace(t *testing.T, db *client.Client, space string) {
	t.Helper()
	for i := range 24 {
		_, err := db.Space(space).Put(bounded(t), fmt.Sprint("o", i), []byte(space))
		must(t, err)
	}
}

// awaitSpace waits until all that fillSpace wrote can be read. Any answer but that or "unavailable" ends the test.
func awaitSpace(t *testing.T, db *client.Client, space string) {
	t.Helper()
	for i := range 24 {
		eventually(t, "an object of "+space, func() error {
			o, err := db.Space(space).Get(t.Context(), fmt.Sprint("o", i))
			if string(o.Value) != space && !errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("o%d in %s is %q: %v", i, space, o.Value, err)
			}
			return err
		})
	}
}

func TestEachSpaceHasNamesOfItsOwn(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 4, Shards: 8, RTT: nearRegions})
	first := c.Servers()[0]
	db, ctx := c.pinned(c.Servers()[1]), bounded(t)
	_, getErr := db.Space("city").Get(ctx, "o0")
	_, putErr := db.Space("city").Put(ctx, "o0", nil)
	_, listErr := db.Space("city").ListPage(ctx, "", "", 0)
	_, placeErr := db.Space("city").GetPlace(ctx, "{plaza}")
	for _, err := range []error{getErr, putErr, listErr, placeErr} {
		if !errors.Is(err, client.ErrNoSuchSpace) {
			t.Errorf("before the space was made: %v", err)
		}
	}
	for range 2 {
		if out, code := theseus(t, "", "space", "create", "city", "--shards", "5", "--addr", first.Address); code != 0 {
			t.Fatalf("exit %d, %s", code, out)
		}
	}
	refused(t, "other settings", "", "space", "create", "city", "--shards", "6", "--addr", first.Address)
	refused(t, "can't name a space", "", "space", "create", "City", "--addr", first.Address)
	refused(t, "1 to 4096 shards", "", "space", "create", "town", "--shards", "5000", "--addr", first.Address)
	if out, _ := theseus(t, "", "space", "list", "--json", "--addr", first.Address); !strings.HasSuffix(out, `,{"name":"city","number":1,"home":"","survive":"","transactions":false,"shards":5}]`+"\n") {
		t.Errorf("the spaces are %s", out)
	}

	fillSpace(t, db, "default")
	fillSpace(t, db, "city")
	awaitSpace(t, db, "default")
	city, longest := db.Space("city"), "{plaza}"+strings.Repeat("x", client.MaxName-len("{plaza}"))
	if total, err := city.Add(ctx, longest, 7); total != 7 {
		t.Errorf("an add gave %d: %v", total, err)
	}
	expire := sync.OnceFunc(func() { // the watch shows each Expire, so one for each event would renew the object for ever
		_, err := city.Expire(ctx, longest, 50*time.Millisecond)
		must(t, err)
	})
	for changes, err := range city.WatchPlace(ctx, "{plaza}") {
		if must(t, err); len(changes) != 1 || changes[0].Name != longest {
			t.Fatalf("a watch saw %v", changes)
		} else if changes[0].Absent {
			break
		}
		expire()
	}
	var names []string
	for page, err := (client.Page{}), error(nil); names == nil || page.Cursor != ""; names = append(names, page.Names...) {
		page, err = city.ListPage(ctx, "", page.Cursor, 5)
		must(t, err)
	}
	inDefault, err := db.ListPage(ctx, "", "", 0)
	must(t, err)
	if slices.Sort(names); len(names) != 24 || !slices.Equal(names, slices.Sorted(slices.Values(inDefault.Names))) {
		t.Errorf("the space lists %q, and the default one %q", names, inDefault.Names)
	}

	// A newcomer learns of the space, and takes its shards over.
	newcomer := c.add("b")
	c.retire(c.Servers()[1])
	for _, s := range c.Servers() {
		must(t, s.LoseMemory())
	}
	c.boot(c.Servers()...)
	awaitSpace(t, c.pinned(newcomer), "city")
	c.settle()
}

func TestRivalsMakeEachSpaceOnce(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 4, Shards: 8, RTT: nearRegions})
	var rivals sync.WaitGroup
	made := make([][3]client.SpaceInfo, len(c.Servers()))
	for i, s := range c.Servers() {
		db := c.pinned(s)
		for j := range made[i] {
			rivals.Go(func() {
				var err error
				if made[i][j], err = db.CreateSpace(bounded(t), client.SpaceInfo{Name: fmt.Sprint("s", j), Shards: j + 1}); err != nil {
					t.Error(err)
				}
			})
		}
	}
	rivals.Wait()
	spaces, err := dial(t, c.Target()).Spaces(bounded(t))
	if must(t, err); len(spaces) != 4 || len(slices.Compact(slices.Clone(made))) != 1 {
		t.Fatalf("the rivals made %#v, and the cluster has %#v", made, spaces)
	}
	for i, s := range spaces {
		fillSpace(t, c.pinned(c.Servers()[i]), s.String())
	}
	for _, s := range spaces {
		awaitSpace(t, c.pinned(c.Servers()[0]), s.String())
	}
}

// apart has one shard in its default space. It returns that shard's members, and three servers that hold nothing.
func apart(t *testing.T) (c testCluster, members, spares []*cluster.Server) {
	c = start(t, cluster.Options{Servers: 6, Shards: 1, RTT: nearRegions})
	c.settle()
	seated := c.inspect(c.Servers()[0], "o0").Current
	for _, s := range c.Servers() {
		if slices.Contains(seated, s.ID()) {
			members = append(members, s)
		} else {
			spares = append(spares, s)
		}
	}
	return c, members, spares
}

// recoverWithout repeats 'recover' until gossip has given the lost servers up.
func (c testCluster) recoverWithout(lost []*cluster.Server, at *cluster.Server) {
	c.t.Helper()
	var ids []string
	for _, s := range lost {
		ids = append(ids, s.ID())
	}
	db := c.pinned(at)
	eventually(c.t, "a recovery", func() error {
		_, err := db.Recover(bounded(c.t), ids)
		return err
	})
}

func TestASpaceOutlivesEveryCopyOfTheCatalogue(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1})
	members, home := c.Servers(), []*cluster.Server{c.add("d"), c.add("d")}
	c.settle()
	city, err := c.pinned(home[0]).CreateSpace(bounded(t), client.SpaceInfo{Name: "city", Shards: 1, Home: "d", Survive: "zone"})
	must(t, err)
	writes := 0
	requireServes := func(at *cluster.Server) {
		db := c.pinned(at).Space("city")
		eventually(t, "a read", func() error {
			o, err := db.Get(t.Context(), "o")
			if errors.Is(err, client.ErrUnavailable) {
				return err
			} else if len(o.Value) != writes {
				t.Fatalf("after %d writes, %s has %q: %v", writes, at.Name, o.Value, err)
			}
			return nil
		})
		writes++
		_, err := db.Put(bounded(t), "o", make([]byte, writes))
		must(t, err)
	}
	requireServes(home[0])
	for _, s := range members {
		if s.Region != city.Far {
			s.Kill()
		}
	}
	home[1].Kill()
	c.boot(home[1])
	requireServes(home[1])
	rebooted := c.Running()
	for _, s := range rebooted {
		must(t, s.LoseMemory())
	}
	c.boot(rebooted...)
	requireServes(home[0])
	db := c.pinned(home[0])
	if _, err := db.Space("town").Get(t.Context(), "o0"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("nobody can know whether that space exists, and the answer is %v", err)
	}

	c.in(city.Far)[0].Kill()
	c.add("a")
	c.recoverWithout(members, home[0])
	if town, err := db.CreateSpace(bounded(t), client.SpaceInfo{Name: "town", Shards: 2}); town.Number != 2 {
		t.Fatalf("the next space is number %d: %v", town.Number, err)
	}
	fillSpace(t, db, "town")
	requireServes(home[1])
}

// Only the servers that are given up know of a space, and its number goes to another. Then they come back.
func TestASpaceThatARecoveryLeftOutIsSetAside(t *testing.T) {
	t.Parallel()
	c, members, spares := apart(t)
	for _, s := range spares {
		s.Kill()
	}
	c.createSpace(members[0], "lost", 2)
	fillSpace(t, c.pinned(members[0]), "lost")
	for _, s := range members {
		s.Kill()
	}
	c.boot(spares...)
	c.recoverWithout(members, spares[0])
	c.createSpace(spares[0], "city", 1)
	fillSpace(t, c.pinned(spares[0]), "city")

	c.boot(members...)
	for _, s := range members {
		eventually(t, "a disk to be set aside", func() error {
			if status, err := s.Status(t.Context()); status.Self.SetAside != 1 || status.Self.State != "live" {
				return fmt.Errorf("%s says %+v: %v", s.Name, status.Self, err)
			}
			return nil
		})
		db := c.pinned(s)
		awaitSpace(t, db, "city")
		if _, err := db.Space("lost").Get(bounded(t), "o0"); !errors.Is(err, client.ErrNoSuchSpace) {
			t.Errorf("%s answers %v", s.Name, err)
		}
	}
}

func TestWhatARecoveryLeftOutIsFoundInItsOwnSpace(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 4, RTT: nearRegions})
	survivor, lost := c.Servers()[0], c.Servers()[1:]
	c.createSpace(survivor, "city", 4)
	survivor.Kill()
	_, err := c.pinned(lost[0]).Space("city").Put(bounded(t), "late", []byte("only they had it"))
	must(t, err)
	for _, s := range lost {
		s.Kill()
	}
	c.boot(survivor)
	c.add("b") // a restarted server must reach one other
	c.recoverWithout(lost, survivor)
	c.boot(lost[0])

	db := c.pinned(survivor)
	eventually(t, "the write to be saved", func() error {
		page, err := db.Space("city").ListPage(t.Context(), "lost+found/late", "", 0)
		if len(page.Names) != 1 {
			return fmt.Errorf("the space has %q: %v", page.Names, err)
		}
		_, err = db.Space("city").Get(t.Context(), page.Names[0])
		return err
	})
	if page, err := db.ListPage(bounded(t), "", "", 0); len(page.Names) > 0 || err != nil {
		t.Errorf("the default space has %q: %v", page.Names, err)
	}
}
