package everycall

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/client"
)

// Each object has one writer: the client under test, or a rival. So its states must come in the order in which its writes were made.

type object struct{ space, name string }

// A state is one of these, or else a value. Each write's value is its own.
const absent, present = "(absent)", "(present)"

// span is when a call was made and when it returned, by the record's clock.
type span struct{ made, ended int64 }

type write struct {
	object
	span
	state    string
	err      error
	byRival  bool
	anyEntry bool // of the log whose prefix is the name
}

type sighting struct {
	object
	span
	state  string
	by     string
	asked  int64 // when a loop asked for this item, or else when the call was made
	inTurn bool  // the call is in order with the client's writes
}

type record struct {
	clock atomic.Int64

	mu        sync.Mutex
	writes    []write
	sightings []sighting
}

func (r *record) now() int64 { return r.clock.Add(1) }

func (r *record) wrote(w write) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if w.err == nil || errors.Is(w.err, client.ErrUnknown) {
		r.writes = append(r.writes, w)
	}
}

func (r *record) saw(s sighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sightings = append(r.sightings, s)
}

// check takes each sighting for the earliest write that the client can take it for, which binds the later ones least.
func (r *record) check() error {
	slices.SortStableFunc(r.writes, func(a, b write) int { return cmp.Compare(a.made, b.made) })
	slices.SortStableFunc(r.sightings, func(a, b sighting) int { return cmp.Compare(a.ended, b.ended) })
	byObject := map[object][]sighting{}
	for _, s := range r.sightings {
		byObject[s.object] = append(byObject[s.object], s)
	}
	var errs []error
	for o, sightings := range byObject {
		writes := []write{{state: absent}}
		for _, w := range r.writes {
			if w.object == o || w.anyEntry && w.space == o.space && strings.HasPrefix(o.name, w.name) {
				writes = append(writes, w)
			}
		}
		errs = append(errs, checkObject(writes, sightings))
	}
	return errors.Join(errs...)
}

func checkObject(writes []write, sightings []sighting) error {
	shows := make([]int, len(sightings))
	for i, s := range sightings {
		seen, finished := 0, 0 // the latest write that the client knew of, and the latest that had ended
		for j, w := range writes {
			if w.err == nil && !w.byRival && (w.ended < s.asked || s.inTurn && w.made < s.made) {
				seen = j
			}
			if w.err == nil && w.ended < s.made {
				finished = j
			}
		}
		witness := "its own write"
		for j, earlier := range sightings[:i] {
			if earlier.ended < s.asked && shows[j] > seen {
				seen, witness = shows[j], fmt.Sprint(earlier.by, earlier.span)
			}
		}
		explains := func(w write) bool {
			return (w.state == s.state || s.state == present && w.state != absent) && w.made < s.ended && (!s.inTurn || w.byRival || w.made < s.made)
		}
		if !slices.ContainsFunc(writes[max(seen, finished):], explains) {
			return fmt.Errorf("%+v is out of order: the client knew by %s of %+v, and %+v had ended", s, witness, writes[seen], writes[finished])
		}
		shows[i] = seen + slices.IndexFunc(writes[seen:], explains)
	}
	return nil
}

func TestTheCheckCanFail(t *testing.T) {
	own := []write{{state: absent}, {span: span{1, 2}, state: "unknown", err: client.ErrUnknown}, {span: span{3, 8}, state: "later"}}
	rivals := []write{{state: absent}, {span: span{2, 3}, state: "1", byRival: true}, {span: span{4, 5}, state: "2", byRival: true}}
	for name, row := range map[string]struct {
		writes    []write
		sightings []sighting
		legal     bool
	}{
		"an unknown write lands":  {own, []sighting{{span: span{4, 5}, asked: 4, state: "unknown"}}, true},
		"it undoes a later one":   {own, []sighting{{span: span{9, 10}, asked: 9, state: "unknown"}}, false},
		"a get passes a put":      {own, []sighting{{span: span{4, 5}, asked: 4, state: "unknown", inTurn: true}}, false},
		"a value is made up":      {own, []sighting{{span: span{4, 5}, asked: 4, state: "never"}}, false},
		"a listing misses a name": {rivals, []sighting{{span: span{6, 7}, asked: 6, state: absent}}, false},
		"an event is late":        {rivals, []sighting{{span: span{1, 9}, asked: 8, state: "1"}}, true},
		"an event goes back":      {rivals, []sighting{{span: span{6, 7}, asked: 6, state: "2"}, {span: span{1, 9}, asked: 8, state: "1"}}, false},
	} {
		if err := checkObject(row.writes, row.sightings); (err == nil) != row.legal {
			t.Errorf("%s: %v", name, err)
		}
	}
}
