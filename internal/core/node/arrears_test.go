package node

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/detector"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

type saturatedHost struct{ roomyHost }

func (*saturatedHost) Pressure() background.Pressure { return background.Pressure{Busy: 1} }

func TestALateRepairHalvesOnlyAnOverload(t *testing.T) {
	for name, c := range map[string]struct {
		arrears             health.Arrears
		refusing            bool
		leastLeft, mostLeft int // of a thousand calls a second
	}{
		"late, in an overload":    {health.Late, true, 450, 650},
		"late, and only busy":     {health.Late, false, 1000, 1000},
		"on time, in an overload": {health.OnTime, true, 1000, 1000},
	} {
		h := &saturatedHost{roomyHost{healthyPeers{clockOnly{now: time.Second}}}}
		n := New(Config{ID: 1, Region: "a", Boot: 7}, h)
		serve := func() (served int) {
			for range 1000 {
				h.now += time.Millisecond
				from := fromClient
				if n.arrears.review(); n.arrears.throttling {
					from = besideLateCopy
				}
				n.admitter.tick()
				if p, ok := n.admitter.admit(from, &Request{Op: Read}); ok {
					p.Release(h.now, true)
					served++
				}
			}
			return served
		}
		for range 5 {
			serve()
		}
		n.deadlines.pace = drainPace{rate: 10 << 20, workedAt: h.now}
		if n.arrears.hear(2, &detector.Heartbeat{Arrears: c.arrears}); c.refusing {
			n.admitter.behindAt, n.admitter.refusedAt = h.now, h.now
		}
		if served := serve(); served < c.leastLeft || served > c.mostLeft {
			t.Errorf("%s: %d calls are served", name, served)
		}
		h.now += timing.CopyWithin
		if served := serve(); served != 1000 {
			t.Errorf("%s: %d calls are served after the overload", name, served)
		}
	}
}

// fitfulHost has a moment to spare at the start of each period.
type fitfulHost struct {
	roomyHost
	period time.Duration
}

func (h *fitfulHost) Pressure() background.Pressure {
	if h.now%h.period == 0 {
		return background.Pressure{Busy: 0.7}
	}
	return background.Pressure{Busy: 1}
}

func TestAnEndangeredDrainStopsClientsOnlyAtAServerThatCannotKeepUp(t *testing.T) {
	for name, c := range map[string]struct {
		period          time.Duration
		refusing, stops bool
	}{
		"busy at times":      {time.Second, false, false},
		"refusing calls":     {time.Second, true, true},
		"saturated for long": {time.Hour, false, true},
	} {
		h := &fitfulHost{roomyHost{healthyPeers{clockOnly{now: time.Minute}}}, c.period}
		n := New(Config{ID: 1, Region: "a", Boot: 7}, h)
		n.arrears.review()
		stopped := false
		for range 100 {
			h.now += timing.Tick
			n.deadlines.pace = drainPace{rate: 1 << 20, workedAt: h.now}
			n.arrears.hear(2, &detector.Heartbeat{Arrears: health.Endangering})
			if n.admitter.behindAt = h.now; c.refusing {
				n.admitter.refusedAt = h.now
			}
			n.arrears.review()
			stopped = stopped || n.arrears.throttling
		}
		if stopped != c.stops {
			t.Errorf("%s: stopped is %v", name, stopped)
		}
	}
}
