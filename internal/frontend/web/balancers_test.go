package web

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyRegularChecksMakeABalancer(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	for name, c := range map[string]struct {
		checks   []time.Duration
		now, lag time.Duration
	}{
		"none":                    {nil, 0, 0},
		"one check":               {[]time.Duration{0}, s, 0},
		"a balancer":              {[]time.Duration{0, 2 * s, 4 * s}, 5 * s, 6 * s},
		"one that has just begun": {[]time.Duration{0, 5 * s}, 6 * s, 15 * s},
		"one that has stalled":    {[]time.Duration{0, 2 * s, 4 * s, 9 * s, 11 * s}, 12 * s, 6 * s},
		"one that has stopped":    {[]time.Duration{0, 2 * s, 4 * s}, 10 * s, 0},
		"two at one address":      {[]time.Duration{0, 100 * ms, 2 * s, 2100 * ms, 4 * s, 4100 * ms}, 5 * s, 5700 * ms},
		"a script that has asked": {[]time.Duration{0, 50 * ms, 100 * ms, 20 * s}, 22 * s, 0},
	} {
		var b balancers
		began := time.Now()
		for _, at := range c.checks {
			b.noteCheck("caller", began.Add(at))
		}
		if lag := b.lag(began.Add(c.now)); lag != c.lag {
			t.Errorf("%s: the lag is %v, want %v", name, lag, c.lag)
		}
	}
}

func TestStrangersDisplaceNoBalancer(t *testing.T) {
	var b balancers
	now := time.Now()
	for second := range 20 {
		now = now.Add(time.Second)
		b.noteCheck("balancer", now)
		for i := range maxCheckers {
			b.noteCheck(fmt.Sprint(second, " ", i), now)
		}
	}
	if lag := b.lag(now); lag != 3*time.Second || len(b.checkers) > maxCheckers || len(b.checkers["balancer"].gaps) > keptGaps {
		t.Errorf("the lag is %v, with %d callers", lag, len(b.checkers))
	}
}
