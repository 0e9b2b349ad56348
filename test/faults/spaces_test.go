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
	for changes, err := range city.WatchPlace(ctx, "{plaza}") {
		if must(t, err); len(changes) != 1 || changes[0].Name != longest {
			t.Fatalf("a watch saw %v", changes)
		} else if changes[0].Absent {
			break
		}
		city.Expire(ctx, longest, 50*time.Millisecond)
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
