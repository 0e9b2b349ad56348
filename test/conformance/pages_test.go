package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// The long names fill more than a frame, and the place is more than one scan of its shard gives.
func TestPagesOfAnySizeHaveEachNameOnce(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, options(3))
	db := must(c.Servers()[0].Dial(t.Context()))(t)
	defer db.Close()
	d := dataset{count: 1500}
	names := slices.Concat(d.names("short/"), d.names("{place}/"), d.names(strings.Repeat("long/", 190)))
	check(t, d.each(names, func(name string) error { return errorOf(db.Put(t.Context(), name, nil)) }))
	slices.Sort(names)

	for _, limit := range []int{0, 37, 1001, api.MaxPage + 1} {
		var listed []string
		for cursor, more := "", true; more; {
			page := must(db.ListPage(t.Context(), "", cursor, limit))(t)
			if len(page.Names) > api.PageLimit(limit) {
				t.Errorf("a page has %d names, with a limit of %d", len(page.Names), limit)
			}
			listed, cursor, more = append(listed, page.Names...), page.Cursor, page.Cursor != ""
		}
		if slices.Sort(listed); !slices.Equal(listed, names) {
			t.Errorf("pages of %d gave %d names, which are not the %d that exist", limit, len(listed), len(names))
		}
	}
	if page := must(db.ListPage(t.Context(), "long/", "", api.MaxPage))(t); page.Cursor == "" || len(fmt.Sprint(page.Names)) > api.MaxValue {
		t.Errorf("a page has %d long names, and the cursor %q", len(page.Names), page.Cursor)
	}
	each(t, func(t *testing.T, l *language) {
		if l.name == "csharp" {
			t.Skip("it has no List or GetMany")
		}
		driver := l.start(t).connect(l.target("http", c.Servers()...))
		check(t, agree(len(driver.do("list", "name=").Values), len(names), nil))
		check(t, agree(len(driver.do("get_many", "name="+strings.Join(d.names("short/"), ",")).Values), d.count, nil))
	})
}

// Each round of scans takes nearly two seconds, so all of them would outlast a request.
func TestARarePrefixIsListedByASlowCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Cores: 2})
	db := must(c.Servers()[0].Dial(t.Context()))(t)
	defer db.Close()
	must(db.Put(t.Context(), "rare/1", nil))(t)
	check(t, cluster.Slow(t.Context(), 900*time.Millisecond, c.Servers()...))
	var names []string
	for name, err := range db.List(t.Context(), "rare/") {
		check(t, err)
		names = append(names, name)
	}
	if !slices.Equal(names, []string{"rare/1"}) {
		t.Errorf("listed %q", names)
	}
}
