package node

import (
	"testing"
	"time"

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
