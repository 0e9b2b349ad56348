package faults

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// No fault. One listing gives a name while its client's delete of it is under way. The client's other listings must not give it after that delete.
func TestOverlappingListingsShowNoDeletedName(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 16, RTT: cluster.ThreeRegions, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
	for _, overlap := range []bool{false, true} { // false is the control
		t.Run(fmt.Sprint("overlap=", overlap), func(t *testing.T) {
			ctx := t.Context()
			db, err := client.Dial(ctx, c.Target())
			must(t, err)
			defer db.Close()
			other, err := client.Dial(ctx, c.Target())
			must(t, err)
			defer other.Close()

			prefix := fmt.Sprintf("{room-%v}/", overlap)
			gone := prefix + "zoe" // on the second page
			var puts errgroup.Group
			puts.SetLimit(100)
			for i := range 1100 {
				puts.Go(func() error { _, err := other.Put(ctx, fmt.Sprint(prefix, i), nil); return err })
			}
			must(t, puts.Wait())
			for _, name := range []string{prefix + "zed", gone} {
				_, err = other.Put(ctx, name, []byte("here"))
				must(t, err)
			}

			// begin takes a listing's first name, and returns a function that takes the rest.
			begin := func(prefix string) func() []string {
				next, stop := iter.Pull2(db.List(ctx, prefix))
				t.Cleanup(stop)
				first, err, _ := next()
				must(t, err)
				return func() []string {
					names := []string{first}
					for name, err, more := next(); more; name, err, more = next() {
						must(t, err)
						names = append(names, name)
					}
					return names
				}
			}

			early := begin(prefix)
			second := begin(prefix + "z") // its one page is in hand
			if !overlap {
				second()
			}
			deleted := make(chan error, 1)
			client.Go(ctx, func(ctx context.Context) { deleted <- db.Delete(ctx, gone) })
			time.Sleep(10 * time.Millisecond) // it has been sent, and takes 40 ms or more
			second()
			must(t, <-deleted)
			late := begin(prefix) // after the delete was acknowledged

			if slices.Contains(early(), gone) {
				t.Errorf("a listing gave %s after its own client's delete had returned", gone)
			}
			if slices.Contains(late(), gone) {
				t.Errorf("a listing that began after the delete was acknowledged gave %s", gone)
			}
		})
	}
}

// No fault. Two users page through one prefix by way of one Client, and another client has written names meanwhile.
func TestAPageArrivesThoughAnOlderListingHasEnded(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 16, RTT: cluster.ThreeRegions, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
	for _, overlap := range []bool{false, true} { // false is the control
		t.Run(fmt.Sprint("overlap=", overlap), func(t *testing.T) {
			ctx := t.Context()
			db, err := client.Dial(ctx, c.Target(), client.WithRegion("a"))
			must(t, err)
			defer db.Close()
			other, err := client.Dial(ctx, c.Target(), client.WithRegion("a"))
			must(t, err)
			defer other.Close()
			prefix := fmt.Sprintf("{room-%v}/", overlap)
			write := func(stem string, n int) {
				var puts errgroup.Group
				puts.SetLimit(100)
				for i := range n {
					puts.Go(func() error { _, err := other.Put(ctx, fmt.Sprint(prefix, stem, i), nil); return err })
				}
				must(t, puts.Wait())
			}
			page := func(cursor string, limit int) (client.Page, error) {
				ctx, cancel := context.WithTimeout(ctx, 5*time.Second) // the default
				defer cancel()
				return db.ListPage(ctx, prefix, cursor, limit)
			}

			write("z", 20)
			older, err := page("", 10)
			must(t, err)
			write("a", 300) // behind the older listing's cursor
			endOlder := func() { _, err := page(older.Cursor, 1000); must(t, err) }
			if !overlap {
				endOlder()
			}
			newer, err := page("", 10)
			must(t, err)
			if overlap {
				endOlder()
			}
			for try := range 4 {
				began := time.Now()
				rest, err := page(newer.Cursor, 1000)
				if t.Logf("try %d: %d names in %v: %v", try, len(rest.Names), time.Since(began), err); err == nil {
					return
				}
			}
			t.Error("the page never came, in a healthy and idle cluster")
		})
	}
}

// A watch's event has the version of an absence, and an application may give that back.
func TestADeletedObjectIsNeverUnchanged(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
	ctx := bounded(t)
	db, err := client.Dial(ctx, c.Target())
	must(t, err)
	defer db.Close()
	_, err = db.Put(ctx, "ball", nil)
	must(t, err)
	must(t, db.Delete(ctx, "ball"))
	for event, err := range db.Watch(ctx, "ball") {
		if must(t, err); !event.Absent || len(event.Version) == 0 {
			t.Fatalf("the first event is %+v", event)
		}
		if _, _, err := db.GetIfChanged(ctx, "ball", event.Version); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a read with the delete's version gave %v", err)
		}
		return
	}
}

// No fault. A listing that gave a name long ago ends. Another must not forget that the client has since seen that name gone.
func TestAnOlderListingsEndBringsNoNameBack(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1})
	for _, overlap := range []bool{false, true} { // false is the control
		t.Run(fmt.Sprint("overlap=", overlap), func(t *testing.T) {
			ctx := t.Context()
			db, err := client.Dial(ctx, c.Target())
			must(t, err)
			defer db.Close()
			other, err := client.Dial(ctx, c.Target())
			must(t, err)
			defer other.Close()
			prefix := fmt.Sprintf("{room-%v}/", overlap)
			for _, name := range []string{"a", "x", "z"} {
				_, err = other.Put(ctx, prefix+name, nil)
				must(t, err)
			}
			take := func(n int) (rest func() []string) {
				next, stop := iter.Pull2(db.List(ctx, prefix))
				t.Cleanup(stop)
				for range n {
					_, err, _ := next()
					must(t, err)
				}
				return func() (names []string) {
					for name, err, more := next(); more; name, err, more = next() {
						must(t, err)
						names = append(names, name)
					}
					return names
				}
			}

			older := take(2) // a and x
			newer := take(1)
			must(t, other.Delete(ctx, prefix+"x"))
			place, err := db.GetPlace(ctx, prefix)
			if must(t, err); len(place) != 2 {
				t.Fatalf("the place is %v", place)
			}
			if overlap {
				older()
			}
			if slices.Contains(newer(), prefix+"x") {
				t.Error("a listing gave x after GetPlace had shown it gone")
			}
		})
	}
}
