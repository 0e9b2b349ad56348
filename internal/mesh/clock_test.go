package mesh

import (
	"bytes"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/mesh/frame"
)

func TestClockFollowsThePeerAhead(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "a-b=40")
	b.clock.offset.Add(int64(5 * time.Second))
	linkUp(t, a, b)
	// A starved machine makes trips longer, and only that excuses a follower's lag.
	eventually(t, "the clocks agree", func() bool {
		lag := b.clock.at(b.now()) - a.clock.at(a.now())
		excess := max(0, a.Peer(b.id).RTT-40*time.Millisecond)
		return lag > -2*time.Millisecond && lag < 2*time.Millisecond+excess
	})
	if lead := time.Until(time.UnixMicro(int64(a.Now()))); lead < 4*time.Second {
		t.Errorf("cluster time leads the wall clock by %v", lead)
	}
}

// A pong that waits for a processor looks just like a clock that is behind. So
// how closely clocks agree is tested in a time that no scheduler can stretch.
func TestClocksComeWithinTwoMilliseconds(t *testing.T) {
	const oneWay, ahead = 20 * time.Millisecond, 5 * time.Second
	a, b := newHandLink(t), newHandLink(t)
	a.m.clock.offset.Store(0)
	b.m.clock.offset.Store(int64(ahead))
	for now := time.Second; now < 4*time.Second; now += time.Millisecond {
		if now%tickEvery == 0 {
			a.tick(now, now+oneWay, b)
			b.tick(now, now+oneWay, a)
		}
		a.read(t, now)
		b.read(t, now)
	}
	for _, end := range []*handLink{a, b} {
		if off := end.m.clock.at(0) - ahead; off.Abs() >= 2*time.Millisecond {
			t.Errorf("a clock is %v from the one that was ahead", off)
		}
	}
}

// handLink is one end of a link whose frames are carried by the test.
type handLink struct {
	*receiver
	arriving map[time.Duration][]byte
}

func newHandLink(t *testing.T) *handLink {
	p := &peer{m: prepare(t).Mesh}
	p.region.Store(&region{})
	return &handLink{newReceiver(&link{p: p, lane: LaneTag}, Hello{}), map[time.Duration][]byte{}}
}

func (h *handLink) tick(now, arrival time.Duration, to *handLink) {
	h.l.pingAndPong(now)
	if q := &h.l.adding; q.Len() > 0 {
		to.arriving[arrival] = bytes.Join(q.Encode(nil, 0, q.Len()), nil)
		q.Reset()
	}
}

func (h *handLink) read(t *testing.T, now time.Duration) {
	h.readAt, h.l.p.lanes[LaneTag].usedAt = now, now // in use, so that pongs are held for the next tick
	in := frame.NewReader(bytes.NewReader(h.arriving[now]), 256)
	for kind, payload, err := in.Next(); err == nil; kind, payload, err = in.Next() {
		if err := h.control(kind, payload); err != nil {
			t.Fatal(err)
		}
	}
}
