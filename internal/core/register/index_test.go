package register

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// The simulator's shards are too small to have a sorted index, so this compares one with a scan.
func TestALargeShardIsListedThroughItsSortedIndex(t *testing.T) {
	s, dice := newStage(quorum.View{Current: config(1, 1, 2, 3)}), rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		for range 1 + dice.IntN(1500) {
			e := Entry{Name: fmt.Sprint([]string{"", "", "", InternalPrefix}[dice.IntN(4)], dice.IntN(8000))}
			if dice.IntN(8) > 0 {
				e.Tag, e.Size = Tag{Time: uint64(round + 1)}, round
			}
			s.index(e)
		}
		for _, prefix := range []string{"", fmt.Sprint(dice.IntN(100)), "7999", "x", InternalPrefix} {
			want, _ := s.Entries("", s.known.Len(), func(e Entry) bool { return strings.HasPrefix(e.Name, prefix) && !Internal(e.Name) })
			if got := s.Under(prefix); !slices.Equal(got, want) {
				t.Fatalf("round %d: %d entries under %q, want %d", round, len(got), prefix, len(want))
			}
			after, limit := []string{"", fmt.Sprint(dice.IntN(8000))}[dice.IntN(2)], 1+dice.IntN(200)
			match := func(e Entry) bool { return e.Size%3 != 0 }
			want, wantMore := s.Entries(after, limit, func(e Entry) bool { return strings.HasPrefix(e.Name, prefix) && match(e) })
			if got, more := s.EntriesUnder(prefix, after, limit, match); !slices.Equal(got, want) || more != wantMore {
				t.Fatalf("round %d: a page under %q after %q has %d entries and more = %t, want %d and %t", round, prefix, after, len(got), more, len(want), wantMore)
			}
		}
		theirs, bucket, after, limit := s.Digest(), round%len(Digest{}), []string{"", fmt.Sprint(dice.IntN(8000))}[round%2], 1+dice.IntN(600)
		theirs[bucket]++
		want, wantMore := s.Entries(after, limit, func(e Entry) bool { return bucketOf(quorum.HashName(e.Name)) == bucket })
		if got, more := s.Differences(theirs, after, limit); !slices.Equal(got, want) || more != wantMore {
			t.Fatalf("round %d: %d differences after %q and more = %t, want %d and %t", round, len(got), after, more, len(want), wantMore)
		}
	}
	if s.sorted == nil {
		t.Error("the shard was scanned every time")
	}
}

func TestAPageOfALargeShardLooksOnlyAtItsOwnRange(t *testing.T) {
	s, looked := newStage(quorum.View{Current: config(1, 1, 2, 3)}), 0
	for i := range 100_000 {
		s.index(Entry{Name: fmt.Sprint(i), Tag: Tag{Time: 1}})
	}
	page, more := s.EntriesUnder("", "5", 100, func(Entry) bool { looked++; return true })
	if len(page) != 100 || !more || looked != 101 {
		t.Errorf("got %d entries and more = %t, after looking at %d", len(page), more, looked)
	}
}

func TestPagesOfEntriesAreCompleteAndInOrder(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	for i := range 300 {
		s.index(Entry{Name: fmt.Sprint(i), Tag: Tag{Time: 1}})
	}
	for _, limit := range []int{1, 7, 100, 149, 299, 300, 301} {
		var all []Entry
		for after, more := "", true; more; after = all[len(all)-1].Name {
			var page []Entry
			if page, more = s.Entries(after, limit, func(Entry) bool { return true }); len(page) != min(limit, 300-len(all)) || len(page) == 0 {
				t.Fatalf("limit %d: %d entries after %q", limit, len(page), after)
			}
			all = append(all, page...)
		}
		if !slices.Equal(all, s.Under("")) {
			t.Errorf("limit %d: got %v", limit, all)
		}
	}
}

// Sorting a large shard in one event would hold up every other shard of the server.
func TestTheFirstSearchOfALargeShardSortsNothing(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	for i := range 100_000 {
		s.index(Entry{Name: fmt.Sprint(i), Tag: Tag{Time: 1}})
	}
	if s.sorted == nil {
		t.Fatal("the index is left for the first search to build")
	}
	for i := range 100_000 - 10 {
		s.index(Entry{Name: fmt.Sprint(i)})
	}
	if left := s.Under(""); s.sorted != nil || len(left) != 10 {
		t.Errorf("%d names are left; the index is kept: %v", len(left), s.sorted != nil)
	}
}
