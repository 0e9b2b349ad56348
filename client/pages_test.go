package client_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

// pagesFrom takes the rest of a listing, and returns its names sorted.
func pagesFrom(t *testing.T, c *client.Client, page client.Page, limit int) []string {
	t.Helper()
	names := slices.Clone(page.Names)
	for page.Cursor != "" {
		var err error
		if page, err = c.ListPage(withDeadline(t), "", page.Cursor, limit); err != nil || len(page.Names) > limit {
			t.Fatalf("a page of %d had %d names, and %v", limit, len(page.Names), err)
		}
		names = append(names, page.Names...)
	}
	slices.Sort(names)
	return names
}

func firstOfTwoPages(t *testing.T, c *client.Client) client.Page {
	t.Helper()
	put(t, c, "m", "1")
	put(t, c, "n", "1")
	page, err := c.ListPage(withDeadline(t), "", "", 1)
	if err != nil {
		t.Fatal(err)
	}
	return page
}

func TestPagesGiveNoNameTwiceAndACursorWorksAnywhere(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c := dial(t, s.Address)
	first := firstOfTwoPages(t, c)
	for _, name := range []string{"a", "b", "gone", "m", "z"} {
		put(t, c, name, "2")
	}
	if err := c.Delete(withDeadline(t), "gone"); err != nil {
		t.Fatal(err)
	}
	if got := pagesFrom(t, c, first, 1); fmt.Sprint(got) != "[a b m n z]" {
		t.Errorf("the pages had %v", got)
	}
	for _, again := range []*client.Client{c, dial(t, s.Address), dial(t, s.Address, client.Unordered())} {
		if got := pagesFrom(t, again, first, 1); fmt.Sprint(got) != "[m n z]" {
			t.Errorf("the same cursor then gave %v", got)
		}
	}
}

func createMany(t *testing.T, c *client.Client, prefix string, n int) {
	const writers = 20
	var all sync.WaitGroup
	defer all.Wait()
	for writer := range writers {
		all.Go(func() {
			for i := writer; i < n; i += writers {
				if _, err := c.Put(t.Context(), fmt.Sprint(prefix, i), nil); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func wantDistinct(t *testing.T, names []string, want int) {
	t.Helper()
	if distinct := len(slices.Compact(slices.Sorted(slices.Values(names)))); len(names) != want || distinct != want {
		t.Errorf("the listing had %d names, of which %d differ, want %d", len(names), distinct, want)
	}
}

// The new names are ahead of the cursor, so their own pages have them too.
func TestNamesThatAListingGivesEarlyComeOnce(t *testing.T) {
	c := dial(t, frontendtest.NewCluster(t).Add("a").Address)
	createMany(t, c, "m", 1500)
	var names []string
	for name, err := range c.List(t.Context(), "") {
		if names = append(names, name); err != nil {
			t.Fatal(err)
		} else if len(names) == 1 {
			createMany(t, c, "z", 11000)
		}
	}
	wantDistinct(t, names, 12500)
}

func TestAListingTakesInMoreNewNamesThanItCanRemember(t *testing.T) {
	c := dial(t, frontendtest.NewCluster(t).Add("a").Address)
	first := firstOfTwoPages(t, c)
	createMany(t, c, "a", 21000)
	wantDistinct(t, pagesFrom(t, c, first, 1000), 21002)
}

func TestAListingHasANameThatWasCreatedDuringItsLastPage(t *testing.T) {
	c := dial(t, frontendtest.NewCluster(t).Add("a").Address)
	put(t, c, "m", "1")
	var names []string
	for name, err := range c.List(withDeadline(t), "") {
		if names = append(names, name); err != nil {
			t.Fatal(err)
		}
		put(t, c, "a", "1")
	}
	if fmt.Sprint(names) != "[m a]" {
		t.Errorf("the listing had %v", names)
	}
}

// Another listing shows a name that was created behind the cursor. The last page must read it, and that fails.
func TestAPageThatHasFailedCanBeTakenAgain(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c := dial(t, s.Address)
	first := firstOfTwoPages(t, c)
	s.Store.Apply(api.Request{Op: api.Put, Name: "a"})
	if _, err := c.ListPage(withDeadline(t), "a", "", 0); err != nil {
		t.Fatal(err)
	}
	var healed atomic.Bool
	s.Intercept(func(req api.Request, done func(api.Result)) {
		if healed.Load() {
			s.Store.Do(req, done)
		} else {
			done(api.Result{Err: api.ErrInvalid})
		}
	})
	if _, err := c.ListPage(withDeadline(t), "", first.Cursor, 10); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("the page ended with %v", err)
	}
	healed.Store(true)
	if got := pagesFrom(t, c, first, 10); fmt.Sprint(got) != "[a m n]" {
		t.Errorf("the pages had %v", got)
	}
}

// The last page has had "n", and then waits for the read of a name that another listing has shown.
func TestAPageLeavesOutANameThatItsClientDeletesWhileItWaits(t *testing.T) {
	for want, putAgain := range map[string]bool{"[a m]": false, "[a m n]": true} {
		s := frontendtest.NewCluster(t).Add("a")
		c := dial(t, s.Address)
		first := firstOfTwoPages(t, c)
		s.Store.Apply(api.Request{Op: api.Put, Name: "a"})
		if _, err := c.ListPage(withDeadline(t), "a", "", 0); err != nil {
			t.Fatal(err)
		}
		var once atomic.Bool
		s.Intercept(func(req api.Request, done func(api.Result)) {
			if req.Name != "a" || once.Swap(true) {
				s.Store.Do(req, done)
				return
			}
			go func() {
				if err := c.Delete(withDeadline(t), "n"); err != nil {
					t.Error(err)
				}
				if putAgain {
					s.Store.Apply(api.Request{Op: api.Put, Name: "n"})
				}
				s.Store.Do(req, done)
			}()
		})
		if got := pagesFrom(t, c, first, 10); fmt.Sprint(got) != want {
			t.Errorf("the pages had %v, want %s", got, want)
		}
	}
}

// The same, but another client deletes the name, and a third listing shows that it is gone.
func TestAPageLeavesOutANameThatAnotherListingLacksWhileItWaits(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c := dial(t, s.Address)
	first := firstOfTwoPages(t, c)
	s.Store.Apply(api.Request{Op: api.Put, Name: "a"})
	if _, err := c.ListPage(withDeadline(t), "a", "", 0); err != nil {
		t.Fatal(err)
	}
	var once atomic.Bool
	s.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Name != "a" || once.Swap(true) {
			s.Store.Do(req, done)
			return
		}
		go func() {
			s.Store.Apply(api.Request{Op: api.Delete, Name: "n"})
			if page, err := c.ListPage(withDeadline(t), "n", "", 0); err != nil || len(page.Names) > 0 {
				t.Errorf("the other listing had %v: %v", page.Names, err)
			}
			s.Store.Do(req, done)
		}()
	})
	if got := pagesFrom(t, c, first, 10); fmt.Sprint(got) != "[a m]" {
		t.Errorf("the pages had %v", got)
	}
}

func TestPagesBesideManyOtherListingsLackNoNewNameOrFail(t *testing.T) {
	c := dial(t, frontendtest.NewCluster(t).Add("a").Address)
	leave := func(listings int) {
		for range listings {
			if _, err := c.ListPage(withDeadline(t), "", "", 1); err != nil {
				t.Fatal(err)
			}
		}
	}
	page := firstOfTwoPages(t, c)
	leave(40)
	put(t, c, "a", "1")
	names := page.Names
	for ; page.Cursor != ""; leave(40) {
		var err error
		if page, err = c.ListPage(withDeadline(t), "", page.Cursor, 1); err != nil {
			t.Fatal(err)
		}
		names = append(names, page.Names...)
	}
	if fmt.Sprint(names) != "[m n a]" {
		t.Errorf("the pages had %v", names)
	}
	page = firstOfTwoPages(t, c)
	leave(1024)
	if _, err := c.ListPage(withDeadline(t), "", page.Cursor, 1); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a page of a forgotten listing ended with %v", err)
	}
}

// Another listing shows a name behind the cursor, which the last page must read.
func TestFailedReadsUseUpNoPassOfAListing(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c := dial(t, s.Address)
	first := firstOfTwoPages(t, c)
	s.Store.Apply(api.Request{Op: api.Put, Name: "a"})
	if _, err := c.ListPage(withDeadline(t), "a", "", 0); err != nil {
		t.Fatal(err)
	}
	s.Intercept(func(_ api.Request, done func(api.Result)) { done(api.Result{Err: api.ErrInvalid}) })
	if _, err := c.ListPage(withDeadline(t), "", first.Cursor, 10); err == nil {
		t.Fatal("the page did not fail")
	}
	s.Intercept(s.Store.Do)
	if page, err := c.ListPage(withDeadline(t), "", first.Cursor, 10); fmt.Sprint(page.Names) != "[n a]" || page.Cursor != "" {
		t.Errorf("the last page was %v, with %v", page, err)
	}
}
