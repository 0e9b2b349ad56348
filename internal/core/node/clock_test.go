package node

import (
	"testing"
	"time"
)

// skewed is a Host whose cluster clock leads its monotonic one.
type skewed struct {
	clockOnly
	lead time.Duration
}

func (h *skewed) Time() uint64 { return micros(h.now + h.lead) }

func TestAJumpOfTheClockIsNotTimeThatHasPassed(t *testing.T) {
	h := &skewed{lead: time.Hour}
	d := &jumpDetector{env: newEnv(Config{}, h)}
	for i, step := range []struct{ passes, jumps, want time.Duration }{
		{time.Second, 0, 0}, // the start
		{time.Minute, 0, time.Minute},
		{time.Second, 20 * time.Millisecond, time.Minute + time.Second}, // following a peer
		{time.Second, time.Hour, 0},
		{time.Second, 0, time.Second},
		{0, 5 * time.Second, 0}, // a pause in the middle of an event
		{5 * time.Second, -5 * time.Second, 6 * time.Second},
	} {
		h.now, h.lead = h.now+step.passes, h.lead+step.jumps
		if got := d.sinceJump(); got != step.want {
			t.Errorf("step %d: %v since the last jump, want %v", i, got, step.want)
		}
	}
}
