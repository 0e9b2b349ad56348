package mesh

import (
	"testing"
	"time"
)

func TestRoundTripFollowsASlowedPeer(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "a-b=40")
	linkUp(t, a, b)
	if rtt := a.Peer(b.id).RTT; rtt < 39*time.Millisecond {
		t.Errorf("measured %v over an emulated 40 ms", rtt)
	}
	rtt := func() time.Duration {
		a.Send(b.id, LaneTag, nil, nil)
		return a.Peer(b.id).RTT
	}
	b.SetFaults(Faults{Delay: 500 * time.Millisecond})
	eventually(t, "the delay shows", func() bool { return rtt() > 500*time.Millisecond && !a.Peer(b.id).Suspect })
	b.SetFaults(Faults{})
	eventually(t, "the delay passes", func() bool { return rtt() < 200*time.Millisecond })
}

func TestOneStallIsIgnored(t *testing.T) {
	var s samples
	for _, millis := range []time.Duration{80, 80, 80, 80, 80, 80, 175_000, 80} {
		s.add(millis * time.Millisecond)
	}
	if s.rtt != 80*time.Millisecond || s.spread > 20*time.Millisecond {
		t.Errorf("rtt %v, spread %v", s.rtt, s.spread)
	}
}
