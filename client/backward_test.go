package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

func TestGetManyShowsNothingOlderThanALaterGetHasReturned(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c, other := dial(t, s.Address), dial(t, s.Address)
	put(t, other, "ball", "1")
	read, release := make(chan struct{}, 100), make(chan struct{})
	s.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Name == "slow" {
			go func() { <-release; s.Store.Do(req, done) }()
			return
		}
		s.Store.Do(req, done)
		read <- struct{}{}
	})
	many := make(chan map[string]client.Object, 1)
	client.Go(withDeadline(t), func(ctx context.Context) {
		objects, err := c.GetMany(ctx, "ball", "slow")
		if err != nil {
			t.Error(err)
		}
		many <- objects
	})
	<-read
	put(t, other, "ball", "2")
	wantValue(t, c, "ball", "2")
	close(release)
	if got := string((<-many)["ball"].Value); got != "2" {
		t.Errorf("after a get had returned 2, GetMany returned %q", got)
	}
}

// The new name sorts before the cursor.
func TestALongOrPagedListingLacksNoNameThatItsClientHasCreated(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c := dial(t, s.Address)

	put(t, c, "paged/b", "1")
	put(t, c, "paged/c", "1")
	var names []string
	for cursor := ""; names == nil || cursor != ""; {
		page, err := c.ListPage(withDeadline(t), "paged/", cursor, 1)
		if err != nil {
			t.Fatal(err)
		}
		if names == nil {
			put(t, c, "paged/a", "1")
		}
		names, cursor = append(names, page.Names...), page.Cursor
	}
	if !slices.Contains(names, "paged/a") {
		t.Errorf("after paged/a was created, the pages ended with %v", names)
	}

	for i := range 12000 {
		s.Store.Apply(api.Request{Op: api.Put, Name: fmt.Sprint("long/b", i)})
	}
	names = nil
	for name, err := range c.List(withDeadline(t), "long/") {
		if err != nil {
			t.Fatal(err)
		}
		if names = append(names, name); len(names) == 1 {
			put(t, c, "long/a", "1")
		}
	}
	if !slices.Contains(names, "long/a") {
		t.Errorf("after long/a was created, a listing of %d names ended without it", len(names))
	}
}
