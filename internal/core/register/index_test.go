package register

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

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

// A page that went through the whole shard once let one token's watches freeze a server.
// This compares the fastest of many tries, which a busy machine can't spoil.
func TestAPageOfALargeShardLooksOnlyAtItsOwnRange(t *testing.T) {
	shards := map[int]*index{}
	for _, names := range []int{1000, 100_000} {
		shards[names] = &newStage(quorum.View{Current: config(1, 1, 2, 3)}).index
		for i := range names {
			shards[names].set(Entry{Name: fmt.Sprint(i), Tag: Tag{Time: 1}})
			shards[names].set(Entry{Name: fmt.Sprint(InternalPrefix, i), Tag: Tag{Time: 1}})
		}
	}
	fastest := func(names int, prefix, after string, want int) time.Duration {
		s, best := shards[names], time.Hour
		for i := range 200 {
			s.set(Entry{Name: fmt.Sprint("1new", prefix, after, i), Tag: Tag{Time: 1}}) // so that no search can reuse the last one's work
			began := time.Now()
			page, _ := s.Page(prefix, after, 100)
			if best = min(best, time.Since(began)); len(page) != want {
				t.Fatalf("%d entries under %q after %q, want %d", len(page), prefix, after, want)
			}
		}
		return max(best, time.Microsecond)
	}
	for _, c := range []struct {
		prefix, after string
		want          int
	}{{"", "", 100}, {"", "5", 100}, {"7", "", 100}, {"5none", "", 0}} {
		if small, large := fastest(1000, c.prefix, c.after, c.want), fastest(100_000, c.prefix, c.after, c.want); large > 10*small {
			t.Errorf("a page under %q after %q takes %v of 100,000 names, and %v of 1,000", c.prefix, c.after, large, small)
		}
	}
}
