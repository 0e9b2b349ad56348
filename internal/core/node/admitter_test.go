package node

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/admission"
	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

type roomyHost struct{ healthyPeers }

func (*roomyHost) Busy(bool) bool { return false }

// Clients fail calls unsent on a server's word that it is short of CPU, so a backlog that it serves in full must not count.
func TestOnlyAServerThatRefusesIsShortOfCPU(t *testing.T) {
	for name, c := range map[string]struct {
		timeout time.Duration // half of which may be spent in the queue
		refused bool
	}{
		"a hiccup":    {5 * time.Second, false},
		"an overload": {500 * time.Millisecond, true},
	} {
		h := &roomyHost{healthyPeers{clockOnly{now: time.Second}}}
		n := New(Config{ID: 1, Region: "a", Boot: 7}, h)
		a, req := n.admitter, &Request{Op: Read, Timeout: c.timeout}
		p, admitted := a.admit(fromClient, req)
		for admitted { // until the turn is spent
			p, admitted = a.admit(fromClient, req)
		}
		refused := false
		a.enqueue(p, req, func() {}, func() { refused = true })
		h.now += 300 * time.Millisecond
		if a.tick(); !a.behind() || refused != c.refused {
			t.Fatalf("%s: behind is %v, and refused is %v", name, a.behind(), refused)
		}
		if short := n.Status().ShortOfCPU(); short != c.refused {
			t.Errorf("%s: short of CPU is %v", name, short)
		}
		if h.now += timing.Recent; n.Status().ShortOfCPU() {
			t.Errorf("%s: it is still short of CPU", name)
		}
	}
}

func TestTheWatchOfRevocationsGoesOnInAnOverload(t *testing.T) {
	a := New(Config{ID: 1, Region: "a", Boot: 7}, &roomyHost{healthyPeers{clockOnly{now: time.Second}}}).admitter
	for admitted := true; admitted; { // until the turn is spent
		_, admitted = a.admit(fromClient, &Request{Op: Read})
	}
	for name, want := range map[string]bool{"door": false, space.RevocationsName: true} {
		if _, admitted := a.admit(fromClient, &Request{Op: Await, Name: name}); admitted != want {
			t.Errorf("a watch of %q is admitted: %v", name, admitted)
		}
	}
}

type loadedHost struct {
	roomyHost
	busy float64
}

func (h *loadedHost) Pressure() background.Pressure { return background.Pressure{Busy: h.busy} }

// Calls that nobody answers fill their limiter. Each one that times out lets in another, which has waited long, but not for a processor.
func TestCallsThatWaitForPeersAreNoShortageOfCPU(t *testing.T) {
	for name, c := range map[string]struct {
		from  source
		busy  float64
		short bool
	}{
		"a dark home":                    {forStoppedShard, 0.1, false},
		"a dark home, and a busy server": {forStoppedShard, 1, false},
		"a lost majority":                {fromClient, 0.1, false},
		"an overload":                    {fromClient, 1, true},
	} {
		h := &loadedHost{roomyHost{healthyPeers{clockOnly{now: time.Second}}}, c.busy}
		n := New(Config{ID: 1, Region: "a", Boot: 7}, h)
		a, req := n.admitter, &Request{Op: Write, Timeout: 5 * time.Second}
		var started []admission.Permit
		short := false
		for ; h.now < 20*time.Second; h.now += timing.QueuePoll {
			for len(started) > 0 && h.now >= started[0].Arrived+req.Timeout {
				started[0].Release(h.now, false)
				started = started[1:]
			}
			a.tick()
			a.advance()
			for range 3 {
				if p, admitted := a.admit(c.from, req); admitted {
					started = append(started, p)
				} else {
					a.enqueue(p, req, func() { started = append(started, p) }, func() {})
				}
			}
			short = short || a.behind() || n.Status().ShortOfCPU()
		}
		if a.refused == 0 || short != c.short {
			t.Errorf("%s: %d were refused, and short of CPU is %v", name, a.refused, short)
		}
		if a.behindAt = h.now; c.from == forStoppedShard && n.Status().ShortOfCPU() {
			t.Errorf("%s: a hiccup passes for an overload", name)
		}
	}
}
