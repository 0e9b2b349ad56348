//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// A loss is a recovery that was entitled to give writes up.
type loss struct {
	start, end time.Duration // of the commands
	kept       time.Duration // a surviving copy had all that came before this
	parted     time.Duration // when that copy was killed, if it was
	onlyUnsure bool          // no acknowledged write may go, as in a space that survives a region
}

type losses []loss

// mayRedo reports whether a recovery may give a commit another place in the order than its client was told. It may be retried across
// the recovery. Or the surviving copy has an attempt that the lost ones went on without, and nothing is left to show that.
func (all losses) mayRedo(c fact) bool {
	return slices.ContainsFunc(all, func(l loss) bool { return c.start < l.end && l.start < c.end || c.start < l.parted && l.parted < c.end })
}

// A fact is a state that a call has made or shown.
type fact struct {
	by, outcome string // the outcome is a write's, and empty for a read
	state       int64
	start, end  time.Duration
}

// binds reports whether a read must show the fact's state, or one that came of it.
func (all losses) binds(f, read fact) bool {
	return f.end < read.start && (f.outcome == "" || f.outcome == ok) && !slices.ContainsFunc(all, func(l loss) bool {
		return f.start < l.end && l.start < read.end && f.end > l.kept && (!l.onlyUnsure || f.outcome != ok)
	})
}

// checkDiary takes one client's calls, one after another, on an object that nobody else writes.
func (all losses) checkDiary(calls []fact) (flaws []string) {
	for i, read := range calls {
		if read.outcome != "" {
			continue
		}
		found, bound := false, fact{}
		for _, f := range slices.Backward(calls[:i]) {
			// Beyond a binding read, only a write that is still in doubt can land.
			if f.state == read.state && (bound.end == 0 && f.outcome != refused || f.outcome == unknown) {
				found = true
			} else if all.binds(f, read) {
				bound = f
			}
			if found || bound.outcome == ok {
				break
			}
		}
		if !found && (bound.end != 0 || read.state != absent) {
			flaws = append(flaws, fmt.Sprintf("%+v came after %+v", read, bound))
		}
	}
	return flaws
}

// A lineage is what a ledger's clients were told. Recoveries make its history a tree. A state is known by the sum of its entries.
type lineage struct {
	commits map[int64]fact    // by entry
	reads   []fact            // of whole states
	parent  map[int64]int64   // of each state that was shown
	shownAt map[[2]int64]fact // an entry and the state that it made, as somebody was shown them
}

func newLineage() lineage {
	return lineage{commits: map[int64]fact{}, parent: map[int64]int64{}, shownAt: map[[2]int64]fact{}}
}

// follows notes that f showed an entry after a state, and returns the next state.
func (g lineage) follows(f fact, state, entry int64) int64 {
	if _, known := g.shownAt[[2]int64{entry, state + entry}]; !known {
		g.parent[state+entry], g.shownAt[[2]int64{entry, state + entry}] = state, f
	}
	return state + entry
}

// mayDescend is true also if the way back passes a state that nobody was shown before it was lost. Entries are positive.
func (g lineage) mayDescend(state, from int64) bool {
	for state > from {
		parent, known := g.parent[state]
		if !known {
			return true
		}
		state = parent
	}
	return state == from
}

// check lists what was shown before a time, and splices two histories or lacks what no recovery was entitled to lose.
func (g lineage) check(all losses, until time.Duration) (flaws []string) {
	for at, shown := range g.shownAt {
		c, made := g.commits[at[0]]
		if shown.end < until && (!made || c.outcome == refused || c.outcome == ok && c.state != at[1] && !all.mayRedo(c)) {
			flaws = append(flaws, fmt.Sprintf("%+v shows that entry %d made state %d, but its commit was %+v", shown, at[0], at[1], c))
		}
	}
	facts := slices.Clone(g.reads)
	for entry, c := range g.commits {
		if c.outcome == ok { // its total makes it a read too
			facts, g.parent[c.state] = append(facts, c), c.state-entry
		}
	}
	for _, read := range facts {
		latest := map[string]fact{} // of the commits, and of the reads
		for _, f := range facts {
			if f.start > latest[f.outcome].start && all.binds(f, read) {
				latest[f.outcome] = f
			}
		}
		for _, f := range latest {
			if read.end < until && !g.mayDescend(read.state, f.state) {
				flaws = append(flaws, fmt.Sprintf("%+v lacks %+v", read, f))
			}
		}
	}
	return flaws
}
