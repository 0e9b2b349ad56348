//go:build linux

package main

import (
	"testing"
	"time"
)

func factAt(start time.Duration, outcome string, state int64) fact {
	return fact{outcome: outcome, state: state, start: start, end: start + 1}
}

// Of the writes at 10 and 30, a surviving copy had only the first.
var (
	lossOfOne  = losses{{start: 40, end: 50, kept: 20}}
	lossOfNone = losses{{start: 40, end: 50, kept: 20, onlyUnsure: true}}
	twoLosses  = losses{lossOfOne[0], {start: 80, end: 90, kept: 70}}
)

func TestDiariesMayLoseOnlyWhatARecoveryGaveUp(t *testing.T) {
	for name, c := range map[string]struct {
		losses losses
		then   []fact
		flawed bool
	}{
		"the last write":                    {nil, []fact{factAt(60, "", 2)}, false},
		"a write in doubt that lands late":  {nil, []fact{factAt(35, unknown, 3), factAt(55, "", 2), factAt(60, "", 3)}, false},
		"a write that was given up":         {lossOfOne, []fact{factAt(60, "", 1)}, false},
		"a read that is lost with its home": {lossOfNone, []fact{factAt(33, unknown, 3), factAt(36, "", 3), factAt(60, "", 2)}, false},
		"a loss with no recovery":           {nil, []fact{factAt(60, "", 1)}, true},
		"a read that goes back":             {nil, []fact{factAt(33, unknown, 3), factAt(36, "", 3), factAt(60, "", 2)}, true},
		"a refused write":                   {nil, []fact{factAt(35, refused, 3), factAt(60, "", 3)}, true},
		"a loss of what survived":           {lossOfOne, []fact{factAt(60, "", absent)}, true},
		"a write lost with its home":        {lossOfNone, []fact{factAt(60, "", 1)}, true},
		"a given-up write that comes back":  {twoLosses, []fact{factAt(60, ok, 3), factAt(100, "", 2)}, true},
	} {
		if flaws := c.losses.checkDiary(append([]fact{factAt(10, ok, 1), factAt(30, ok, 2)}, c.then...)); len(flaws) > 0 != c.flawed {
			t.Errorf("%s: %q", name, flaws)
		}
	}
}

func TestLedgersMayLoseOnlyWhatARecoveryGaveUp(t *testing.T) {
	for name, c := range map[string]struct {
		losses  losses
		entries []int64
		flawed  bool
	}{
		"the history since the recovery": {twoLosses, []int64{1, 4}, false},
		"a loss with no recovery":        {nil, []int64{1, 4}, true},
		"both histories":                 {twoLosses, []int64{1, 2, 4}, true},
		"the one that was given up":      {twoLosses, []int64{1, 2}, true},
		"an invented entry":              {twoLosses, []int64{1, 4, 8}, true},
	} {
		g := newLineage()
		g.commits = map[int64]fact{1: factAt(10, ok, 1), 2: factAt(30, ok, 3), 4: factAt(60, ok, 5)}
		read := factAt(100, "", 0)
		for _, entry := range c.entries {
			read.state = g.follows(read, read.state, entry)
		}
		g.reads = []fact{read}
		if flaws := g.check(c.losses, never); len(flaws) > 0 != c.flawed {
			t.Errorf("%s: %q", name, flaws)
		}
	}
}
