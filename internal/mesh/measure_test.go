package mesh

import (
	"math/rand/v2"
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

// An hour of pings among twenty clocks, one of them five seconds ahead.
func TestClocksAgreeAndDoNotRatchet(t *testing.T) {
	const servers, ahead = 20, 5 * time.Second
	for _, jitter := range []time.Duration{200 * time.Microsecond, 20 * time.Millisecond} {
		random := rand.New(rand.NewPCG(1, 2))
		leg := func() time.Duration { return 60*time.Millisecond + time.Duration(random.Int64N(int64(jitter/2))) }
		var clocks [servers]clock
		var regions [servers]region
		var links [servers][servers]samples
		clocks[0].offset.Store(int64(ahead))
		for range 3600 * servers * servers {
			i, j := random.IntN(servers), random.IntN(servers)
			out, back := leg(), leg()
			links[i][j].add(out + back)
			regions[i].blend(&links[i][j])
			clocks[i].follow(clocks[j].at(out)+regions[i].leastOneWay(&links[i][j]), out+back)
		}
		least, most := time.Hour, time.Duration(0)
		for i := range clocks {
			least, most = min(least, clocks[i].at(0)), max(most, clocks[i].at(0))
		}
		t.Logf("jitter %v: %v apart, crept by %v", jitter, most-least, most-ahead)
		if most-least > time.Millisecond || most-ahead > jitter {
			t.Fail()
		}
	}
}
