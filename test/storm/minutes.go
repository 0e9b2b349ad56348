//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// minutes is all that a chat's clients have sent and been told.
type minutes struct {
	keep   int64
	ttl    time.Duration
	anyAge bool // clocks were so wrong that an entry may expire at any time

	bursts    []burst
	followers []string
	readings  []reading // each follower's are in order
}

type burst struct {
	ordered bool
	appends []transfer
}

// A reading is a page, or one thing that a follower was told.
type reading struct {
	by         string
	followed   bool
	after      int64
	entries    []client.Entry
	last       int64 // of the log, by a page
	trimmedTo  int64 // the next number, in place of entries
	start, end time.Duration
}

func (r reading) upTo() int64 {
	if n := len(r.entries); n > 0 {
		return r.entries[n-1].Number
	}
	return max(r.after, r.trimmedTo-1)
}

func (m minutes) stragglers(last int64) (flaws []string) {
	at := map[string]int64{}
	for _, r := range m.readings {
		if r.followed {
			at[r.by] = r.upTo()
		}
	}
	for _, by := range m.followers {
		if at[by] < last {
			flaws = append(flaws, fmt.Sprintf("%s stopped at entry %d of %d", by, at[by], last))
		}
	}
	return flaws
}

// check lists what disagrees with a single log of that length, whose order is that of real time.
func (m minutes) check(last int64) (flaws []string) {
	flaw := func(format string, args ...any) {
		flaws = append(flaws, fmt.Sprintf("%.400s", fmt.Sprintf(format, args...)))
	}
	appends, numbers, values := map[string]transfer{}, map[string]int64{}, map[int64]string{}
	// Entry n is at position 2n in the order, and the pages of a log that ends with it are at 2n+1.
	lastStart, firstEnd := make([]time.Duration, 2*last+2), slices.Repeat([]time.Duration{math.MaxInt64}, int(2*last+2))
	place := func(at int64, start, end time.Duration) {
		if at/2 > last {
			flaw("entry %d was shown by %v, and the log ends at %d", at/2, end, last)
		} else {
			lastStart[at], firstEnd[at] = max(lastStart[at], start), min(firstEnd[at], end)
		}
	}
	see := func(n int64, value string, at time.Duration) {
		a, made := appends[value]
		if !made || a.outcome == refused || numbers[value] != 0 && numbers[value] != n || values[n] != "" && values[n] != value {
			flaw("entry %d is shown as %q, made by %+v. That has also been entry %d, and the entry has also been %q", n, value, a, numbers[value], values[n])
		}
		numbers[value], values[n] = n, value
		place(2*n, a.start, at)
	}
	tried := int64(0)
	for _, b := range m.bursts {
		for _, a := range b.appends {
			if appends[a.entry] = a; a.outcome == ok {
				see(a.number, a.entry, a.end)
			}
			if a.outcome != refused {
				tried++
			}
		}
	}
	if last > tried {
		flaw("%d appends have made %d entries", tried, last)
	}
	for _, r := range m.readings {
		for i, e := range r.entries {
			if see(e.Number, string(e.Value), r.end); e.Number != r.entries[0].Number+int64(i) || i == 0 && r.after != client.Oldest && e.Number != r.after+1 {
				flaw("a gap or a repeat: %+v", r)
			}
		}
		if !r.followed && r.trimmedTo == 0 {
			if place(2*r.last+1, r.start, r.end); len(r.entries) == 0 && r.after != client.Oldest && r.after < r.last {
				flaw("an empty page: %+v", r)
			}
		}
	}
	for _, r := range m.readings {
		gone := r.trimmedTo - 1
		if r.after == client.Oldest && len(r.entries) > 0 {
			gone = r.entries[0].Number - 1
		} else if r.after == client.Oldest {
			gone = r.last
		}
		const slack = 500 * time.Millisecond
		counted := m.keep > 0 && gone+m.keep <= last && appends[values[gone+m.keep]].start < r.end
		aged := m.ttl > 0 && gone <= last && (m.anyAge || appends[values[gone]].start+m.ttl < r.end+slack)
		if gone > 0 && !counted && !aged {
			flaw("entry %d was trimmed too soon: %+v", gone, r)
		}
	}
	for _, b := range m.bursts {
		var latest int64
		for _, a := range b.appends {
			if n := numbers[a.entry]; b.ordered && n != 0 && n < latest {
				flaw("%+v is entry %d, and its client's earlier append is entry %d", a, n, latest)
			}
			latest = max(latest, numbers[a.entry])
		}
	}
	var latest time.Duration
	for at, end := range firstEnd {
		if end < latest {
			flaw("entry %d was shown by %v, though a call that comes before that began at %v", at/2, end, latest)
		}
		latest = max(latest, lastStart[at])
	}
	return append(flaws, m.stragglers(last)...)
}
