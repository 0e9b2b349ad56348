//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// stamps is what headsets have put in objects whose numbers must only rise, and what they were shown of them.
type stamps struct {
	puts  []sighting // none for a counter
	reads []sighting // each headset's are in the order in which it showed them
}

type sighting struct {
	by, how, name string // how is a read's verb, or a put's outcome
	number        int64
	start, end    time.Duration
}

// check lists what shows a failed put, or an object that goes backward in real time or for one client.
func (s stamps) check() (flaws []string) {
	flaw := func(format string, args ...any) { flaws = append(flaws, fmt.Sprintf(format, args...)) }
	outcomes, facts := map[sighting]string{}, slices.Clone(s.reads)
	for _, p := range s.puts {
		if outcomes[sighting{name: p.name, number: p.number}] = p.how; p.how == ok {
			p.start = 0 // a put that was replaced succeeds late
			facts = append(facts, p)
		}
	}
	shown := map[[2]string]sighting{}
	for _, r := range s.reads {
		if outcomes[sighting{name: r.name, number: r.number}] == refused {
			flaw("%+v shows a put that failed", r)
		}
		// Go's driver prints from many goroutines, in any order. SnapshotPlace promises none.
		if key := [2]string{r.by, r.name}; !strings.HasPrefix(r.by, "go-") && r.how != "snapshot_place" {
			if r.number < shown[key].number {
				flaw("%+v was shown after %+v", r, shown[key])
			}
			shown[key] = r
		}
	}
	slices.SortFunc(facts, func(a, b sighting) int { return cmp.Or(cmp.Compare(b.number, a.number), cmp.Compare(b.end, a.end)) })
	soonest := map[string]sighting{} // to end, of those with a number as high
	for _, f := range facts {
		if newer, is := soonest[f.name]; is && newer.end < f.start {
			flaw("%+v began after %+v", f, newer)
		} else if !is || f.end < newer.end {
			soonest[f.name] = f
		}
	}
	return flaws
}
