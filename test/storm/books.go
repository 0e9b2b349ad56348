//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const accounts = 8

// A transfer whose entry ends in bounded must leave its payer with at least overdraft.
const bounded, overdraft = " bounded", -5

// books is all that a bank's clients have sent and been told.
type books struct {
	transfers []transfer
	views     []view              // each watcher's are in order
	followed  map[string][]string // the journal, as each follower got it
}

type transfer struct {
	by, entry, outcome string
	number             int64 // in the log, if it was acknowledged
	start, end         time.Duration
}

func (t *transfer) parts() (from, to int, gold int64) {
	fmt.Sscan(t.entry, &from, &to, &gold)
	return from, to, gold
}

type view struct {
	by, via    string
	count      int64
	gold       [accounts]int64 // unless via is "get"
	log        []string        // if via is "all"
	start, end time.Duration
}

// checkFollowers lists those that didn't get exactly the journal.
func (b books) checkFollowers(journal []string) (flaws []string) {
	for by, got := range b.followed {
		if !slices.Equal(got, journal) {
			flaws = append(flaws, fmt.Sprintf("%s followed %d entries, which are not the journal's %d", by, len(got), len(journal)))
		}
	}
	return flaws
}

// check lists the answers that disagree with the log's order, or show that order to disagree with real time.
func (b books) check(log []string) (flaws []string) {
	flaw := func(format string, args ...any) { flaws = append(flaws, fmt.Sprintf(format, args...)) }
	numbers, gold := map[string]int64{}, make([][accounts]int64, 1+len(log))
	for i, entry := range log {
		var from, to, moved int64
		if _, err := fmt.Sscan(entry, &from, &to, &moved); err != nil || numbers[entry] != 0 {
			flaw("entry %d is %q, as is entry %d", i+1, entry, numbers[entry])
		}
		numbers[entry], gold[i+1] = int64(i+1), gold[i]
		gold[i+1][from] -= moved
		gold[i+1][to] += moved
		if strings.HasSuffix(entry, bounded) && gold[i+1][from] < overdraft {
			flaw("entry %d is %q, and leaves %d", i+1, entry, gold[i+1][from])
		}
	}
	// Entry n is at position 2n in the order, and the views that end with it are at 2n+1.
	lastStart, firstEnd := make([]time.Duration, 2*len(gold)), slices.Repeat([]time.Duration{math.MaxInt64}, 2*len(gold))
	for _, t := range b.transfers {
		n := numbers[t.entry]
		if t.outcome != unknown && n != t.number {
			flaw("%+v is entry %d", t, n)
		} else if n > 0 {
			if lastStart[2*n] = t.start; t.outcome == ok {
				firstEnd[2*n] = t.end
			}
		}
	}
	watched := map[string]int64{}
	for _, v := range b.views {
		if v.count > int64(len(log)) || v.via != "get" && v.gold != gold[v.count] || v.via == "all" && !slices.Equal(v.log, log[:v.count]) {
			flaw("the log doesn't explain %.300s", fmt.Sprintf("%+v", v))
			continue
		}
		if v.via == "watch" {
			if v.count < watched[v.by] {
				flaw("%+v came after entry %d", v, watched[v.by])
			}
			watched[v.by] = v.count
		}
		at := 2*v.count + 1
		lastStart[at], firstEnd[at] = max(lastStart[at], v.start), min(firstEnd[at], v.end)
	}
	for by, count := range watched {
		if count < int64(len(log)) {
			flaw("%s's watch stopped at entry %d of %d", by, count, len(log))
		}
	}
	var latest time.Duration
	for at, end := range firstEnd {
		if end < latest {
			flaw("entry %d was shown by %v, though a call that comes before that began at %v", at/2, end, latest)
		}
		latest = max(latest, lastStart[at])
	}
	return flaws
}
