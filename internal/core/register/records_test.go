package register

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// wholePlace returns the names that a snapshot would take from the pages, and how many pages there are.
func wholePlace(s *stage, of string, span logs.Span) (names []string, pages int) {
	for after, more := "", true; more; pages++ {
		var page []Entry
		page, more = s.PlacePage(of, span, after)
		for _, e := range page {
			if after = e.Name; InPlace(e.Name, of) && span.Covers(e.Name) {
				names = append(names, e.Name)
			}
		}
	}
	return names, pages
}

func TestAPlacesPagesSkipNoneOfItsNames(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"{", "}", "{a}", "{a}", "{ab}", "{b}", "{\xff}", "{a|\xff\xff}", "a", "|", "~", "\xff"}
	draw := func(most int) (name string) {
		for range 1 + r.IntN(most) {
			name += pieces[r.IntN(len(pieces))]
		}
		return name
	}
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	s.limits.EntryPageBytes = 1 << 10
	var all []string
	for range 1000 {
		if name := draw(4); r.IntN(4) > 0 || !logs.ValidName(name) {
			all = append(all, name)
		} else {
			all = append(all, logs.HeadName(name), logs.EntryName(name, 1), logs.EntryName(name, 2))
		}
	}
	slices.Sort(all)
	all = slices.Compact(all)
	for _, name := range all {
		s.setLatest(Entry{Name: name, Tag: Tag{Time: 1}})
	}
	for range 1000 {
		of, prefix := all[r.IntN(len(all))], draw(2)
		span := logs.Span{Prefix: prefix[:r.IntN(len(prefix)+1)], WithLogs: r.IntN(2) == 0}
		want := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !InPlace(name, of) || !span.Covers(name) })
		if got, _ := wholePlace(s, of, span); !slices.Equal(got, want) {
			t.Fatalf("the place of %q has %q in %+v, and not %q", of, got, span, want)
		}
	}
}

// Otherwise a backup would search the whole shard for each of its places.
func TestASmallPlaceAmongManyIsOnePage(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	s.limits.EntryPageBytes = 1 << 10
	for i := range 2000 {
		for _, name := range []string{fmt.Sprintf("{%d}/gold", i), fmt.Sprintf("bags/{%d}", i), logs.HeadName(fmt.Sprintf("{%d}/chat", i))} {
			s.setLatest(Entry{Name: name, Tag: Tag{Time: 1}})
		}
	}
	for _, of := range []string{"{0}", "{1}", "{1000}", "{999}"} {
		if names, pages := wholePlace(s, of, logs.Span{WithLogs: true}); len(names) != 3 || pages != 1 {
			t.Errorf("%s has %q, in %d pages", of, names, pages)
		}
	}
}
