package register

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestPagesAreCompleteAndInOrder(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	var want []Entry
	for _, prefix := range []string{"\x00", InternalPrefix, "a"} {
		for i := range 5000 {
			e := Entry{Name: fmt.Sprintf("%s%04d", prefix, i), Tag: Tag{Time: 1}, Deleted: i%3 > 0}
			if s.setLatest(e); prefix != InternalPrefix {
				want = append(want, e)
			}
		}
	}
	for _, limit := range []int{1, 7, math.MaxInt} {
		var all, page []Entry
		for after, more := "", true; more; after = all[len(all)-1].Name {
			page, more = s.Page("", after, limit)
			if len(page) == 0 || len(page)/3 > limit || len(page) > s.limits.EntryPageBytes/64 {
				t.Fatalf("limit %d: %d entries after %q", limit, len(page), after)
			}
			all = append(all, page...)
		}
		if !slices.Equal(all, want) {
			t.Errorf("limit %d: %d entries, want %d", limit, len(all), len(want))
		}
	}
}

// A client can choose names that all fall in buckets which don't differ.
func TestASearchForDifferencesIsBounded(t *testing.T) {
	const limit = 10
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	for i := range 5000 {
		if name := fmt.Sprintf("%04d", i); i > 4000 || bucketOf(quorum.HashName(name)) != 0 {
			s.setLatest(Entry{Name: name, Tag: Tag{Time: 1}})
		}
	}
	theirs, pages := s.Digest(), 0
	theirs[0]++
	want, _ := s.Entries("", math.MaxInt, func(e Entry) bool { return bucketOf(quorum.HashName(e.Name)) == 0 })
	for after, more := "", true; more; pages++ {
		var page []Entry
		if page, more = s.Differences(theirs, after, limit); more {
			after = page[len(page)-1].Name
		}
		want = slices.DeleteFunc(want, func(e Entry) bool { return slices.Contains(page, e) })
	}
	if len(want) > 0 || pages < s.Names()/(limit*len(theirs)) {
		t.Errorf("%d pages missed %d differences", pages, len(want))
	}
}
