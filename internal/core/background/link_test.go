package background

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// wire is a server's link, with a queue before it.
type wire struct {
	*server
	capacity float64       // bytes a second
	standing time.Duration // delay that copying has no part in
	arrived  float64
	late     int // adjustments that found a queue of 50 ms or more
}

// newWire has endless urgent copying, in one direction.
func newWire(way Way, capacity float64) *wire {
	w := &wire{server: newServer(), capacity: capacity}
	w.way = way
	w.keepBusy(Urgent)
	return w
}

// feel leaves no rate to spare, so the deadline alone drives the copying.
func (w *wire) feel() Pressure {
	begun := float64(w.Stats()[Urgent].Done)
	w.arrived = min(w.arrived+w.capacity*timing.Adjust.Seconds(), begun)
	queue := time.Duration((begun - w.arrived) / w.capacity * float64(time.Second))
	if queue >= 50*time.Millisecond {
		w.late++
	}
	return Pressure{Busy: 1, LinkQueue: w.standing + queue, Copied: uint64(w.arrived)}
}

func TestAnOverdueRepairYieldsOnAThinLink(t *testing.T) {
	for _, way := range []Way{Inward, Outward} {
		for _, capacity := range []float64{4 * mb, 12 * mb, 120 * mb} {
			w := newWire(way, capacity)
			for range 3 { // it finds the capacity
				w.rates(3*capacity, w.feel)
			}
			before := w.arrived
			w.late = 0
			for range 6 {
				w.rates(3*capacity, w.feel)
			}
			if share := (w.arrived - before) / 60 / capacity; w.late > 10 || share < 0.5 {
				t.Errorf("way %d, %.0f MB a second: copying took %.2f of that, and made a queue %d times in 300", way, capacity/mb, share, w.late)
			}
		}
	}
}

func TestAWideLinkHoldsNothingBack(t *testing.T) {
	w := newWire(Inward, 1000*mb)
	if got := w.rates(300*mb, w.feel)[Urgent]; got < 300 {
		t.Errorf("%d MB a second", got)
	}
}

func TestADelayThatCopyingDidNotCauseIsOutlasted(t *testing.T) {
	w := newWire(Inward, 1000*mb)
	w.rates(100*mb, w.feel)
	w.standing = 80 * time.Millisecond
	w.rates(100*mb, w.feel)
	if got := w.rates(100*mb, w.feel)[Urgent]; got < 100 {
		t.Errorf("%d MB a second", got)
	}
}

func TestOnlyAFirmDeadlineOutranksTheLink(t *testing.T) {
	for firm, want := range map[bool]float64{true: 90 * mb, false: mb} {
		s := newServer()
		for range patience - 1 {
			s.Adjust(Pressure{LinkQueue: time.Second, Copied: s.copied + mb}, Needs{Rates: [Classes]float64{Urgent: 90 * mb}, Firm: firm})
		}
		if urgent, routine := s.LinkRate(Urgent), s.LinkRate(Routine); urgent != want || routine != mb {
			t.Errorf("firm: %v; %.0f and %.0f bytes a second", firm, urgent, routine)
		}
	}
}
