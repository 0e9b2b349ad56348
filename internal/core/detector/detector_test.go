package detector

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

var three = quorum.Config{Number: 1, Members: quorum.Set{1, 2, 3}}

// accusing is server 1's detector at the returned time, a timeout after it last heard
// server 3. Server 2 has just reported that it finds server 3 silent too.
func accusing() (*Detector, time.Duration) {
	d, now := New(timing.Dead), time.Second
	d.Watch(quorum.Set{2, 3}, now)
	d.Heard(3, now)
	now += timing.Dead
	d.Heard(2, now)
	d.Report(2, Heartbeat{Silent: quorum.Set{3}})
	return d, now
}

func TestAVerdictNeedsAMajorityThatIsAwake(t *testing.T) {
	for name, c := range map[string]struct {
		then func(d *Detector, now time.Duration) time.Duration
		want bool
	}{
		"both survivors agree":       {func(_ *Detector, now time.Duration) time.Duration { return now }, true},
		"the timeout has not passed": {func(_ *Detector, now time.Duration) time.Duration { return now - 1 }, false},
		"the other's report is old":  {func(_ *Detector, now time.Duration) time.Duration { return now + timing.Dead }, false},
		"the other hears it again":   {func(d *Detector, now time.Duration) time.Duration { d.Report(2, Heartbeat{}); return now }, false},
		"this server hears it again": {func(d *Detector, now time.Duration) time.Duration { d.Heard(3, now); return now }, false},
		"this server was stalled":    {func(d *Detector, now time.Duration) time.Duration { d.Abstain(timing.Dead/2, now); return now }, false},
	} {
		d, now := accusing()
		if got := d.Convicted(three, 1, 3, c.then(d, now)); got != c.want {
			t.Errorf("%s: convicted is %v", name, got)
		}
	}
}

func TestARegionIsLeftAloneInProportionToItsDarkness(t *testing.T) {
	for dark, hold := range map[time.Duration]time.Duration{time.Second: 4 * time.Second, time.Hour: time.Minute} {
		d := New(timing.Dead)
		for now := time.Duration(0); now <= dark; now += 200 * time.Millisecond {
			d.NoteDark("c", now)
		}
		if !d.BehindCut(1, "c", dark+hold) || d.BehindCut(1, "c", dark+hold+1) || d.BehindCut(1, "b", dark) {
			t.Errorf("after %v of darkness, the hold is not %v", dark, hold)
		}
	}
}

func TestOnlyDarknessLengthensAHold(t *testing.T) {
	d := New(timing.Dead)
	for _, from := range []time.Duration{0, 4 * time.Second} {
		for now := from; now <= from+time.Second; now += 200 * time.Millisecond {
			d.NoteDark("c", now)
		}
	}
	if end := (5 + 2*holdFactor) * time.Second; !d.BehindCut(1, "c", end) || d.BehindCut(1, "c", end+1) {
		t.Error("two spells of a second are not held as one of two")
	}
}
