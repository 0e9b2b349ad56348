package backup

import (
	"testing"
	"time"
)

func TestListingsVouchOnlyForAsLongAsATombstoneLasts(t *testing.T) {
	start := time.Now()
	at := func(lives float64) time.Time { return start.Add(time.Duration(lives * float64(traceLasts))) }
	var known period
	for _, c := range []struct {
		what               string
		began, ended, from float64
	}{
		{"the first listing", 0, 0.25, -0.75},
		{"one in time", 0.5, 1, -0.75},
		{"one after a gap", 1.75, 2, 1},
		{"one that begins in time, and is slow", 2, 3, 2},
	} {
		if known = known.extended(at(c.began), at(c.ended)); known != (period{at(c.from), at(c.began)}) {
			t.Errorf("after %s, no log is known of from %v to %v", c.what, known.from.Sub(start), known.to.Sub(start))
		}
	}
}
