package mesh

import (
	"testing"
	"time"
)

// A round trip that is late must not be blamed on this server if the way in was late meanwhile.
func TestLatePingsAreRemembered(t *testing.T) {
	const ms = time.Millisecond
	var in inbound
	now := time.Second
	pings := func(count int, delay time.Duration) {
		for range count {
			now += 100 * ms
			in.add(now-delay+time.Hour, now)
		}
	}
	if pings(10, 20*ms); !in.promptFor(600*ms, now) || in.promptFor(0, now+time.Second) {
		t.Error("steady pings are prompt, until they stop")
	}
	if pings(10, 520*ms); in.promptFor(100*ms, now) {
		t.Error("late pings are prompt")
	}
	if pings(3, 20*ms); in.promptFor(600*ms, now) || !in.promptFor(200*ms, now) {
		t.Error("the late pings are forgotten too soon, or never")
	}
}

func TestAServerThatHearsNobodyIsImpaired(t *testing.T) {
	t.Parallel()
	a := start(t)
	b, c, d := start(t, join(a)), start(t, join(a)), start(t, join(a))
	converge(t, a, b, c, d)
	peers := []*node{b, c, d}
	for _, p := range peers {
		linkUp(t, a, p)
	}
	talking := func(what string, ok func() bool) {
		eventually(t, what, func() bool {
			for _, p := range peers {
				a.Send(p.id, LaneTag, []byte("x"), nil)
				p.Send(a.id, LaneTag, []byte("x"), nil)
			}
			return ok()
		})
	}
	b.SetFaults(Faults{Isolated: true})
	c.SetFaults(Faults{Isolated: true})
	talking("two are suspects, and it is well", func() bool { return a.Peer(b.id).Suspect && a.Peer(c.id).Suspect && !a.Impaired() })
	d.SetFaults(Faults{Isolated: true})
	talking("it is impaired", a.Impaired)
	d.SetFaults(Faults{})
	talking("it is well again", func() bool { return !a.Impaired() })
}
