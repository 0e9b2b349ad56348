package mesh

import (
	"cmp"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh/frame"
)

func TestAFastClockIsSetByTheHandshake(t *testing.T) {
	t.Parallel()
	a := start(t)
	b := start(t, join(a), func(cfg *Config) { cfg.ClockError = 2 * time.Hour })
	converge(t, a, b)
	linkUp(t, a, b)
	for _, n := range []*node{a, b} {
		if lead := time.Until(time.UnixMicro(int64(n.Now()))); lead.Abs() > handshakeTimeout {
			t.Errorf("the cluster clock leads the true time by %v", lead)
		}
	}
	if a.ClockError().Abs() > handshakeTimeout || b.ClockError() < time.Hour {
		t.Errorf("the servers take their clocks to be out by %v and %v", a.ClockError(), b.ClockError())
	}
}

// A pong that waits for a processor looks just like a clock that is behind. So
// how closely clocks agree is tested in a time that no scheduler can stretch.
func TestClocksComeWithinTwoMilliseconds(t *testing.T) {
	const oneWay, right = 20 * time.Millisecond, time.Hour
	a, b := newHandLink(t), newHandLink(t)
	a.m.clock.init(clock.New(func() time.Duration { return right }, clock.Saved{}, 0))
	b.m.clock.init(clock.New(func() time.Duration { return right + 5*time.Second }, clock.Saved{}, 0))
	for now := time.Second; now < 4*time.Second; now += time.Millisecond {
		if now%tickEvery == 0 {
			a.tick(now, now+oneWay, b)
			b.tick(now, now+oneWay, a)
		}
		a.read(t, now)
		b.read(t, now)
	}
	for _, end := range []*handLink{a, b} {
		if off := end.m.clock.core.Offset - right; off.Abs() >= 2*time.Millisecond {
			t.Errorf("a clock is out by %v", off)
		}
	}
}

// clockFleet is servers that ping each other at random. Their monotonic clocks all read zero.
type clockFleet struct {
	*rand.Rand
	jitter  time.Duration
	servers []*fleetServer
}

type fleetServer struct {
	*clock.Clock
	wrong  time.Duration // its wall clock
	region region
	links  [60]samples
}

const fleetTime = 1000 * time.Hour

func (f *clockFleet) restart(i int, wrong, saved time.Duration) {
	s := &fleetServer{wrong: wrong}
	s.Clock = clock.New(func() time.Duration { return fleetTime + s.wrong }, clock.Saved{Time: saved}, 0)
	f.servers[i] = s
}

func (f *clockFleet) ping(each int) {
	leg := func() time.Duration { return 60*time.Millisecond + time.Duration(f.Int64N(int64(f.jitter/2))) }
	for range each * len(f.servers) {
		i, j := f.IntN(len(f.servers)), f.IntN(len(f.servers))
		if s, out, back := f.servers[i], leg(), leg(); i != j {
			s.links[j].add(out + back)
			s.region.blend(&s.links[j])
			least := s.region.leastOneWay(&s.links[j])
			s.Observe(quorum.ServerID(j), f.servers[j].Read(out), out+back, least, out+back-least)
		}
	}
}

func TestOneServerCannotMoveTheClusterClock(t *testing.T) {
	for _, size := range []int{3, 4, 60} {
		for _, jitter := range []time.Duration{200 * time.Microsecond, 20 * time.Millisecond} {
			f := &clockFleet{rand.New(rand.NewPCG(1, 2)), jitter, make([]*fleetServer, size)}
			expect := func(after string, lead time.Duration) {
				f.ping(600)
				for i, s := range f.servers {
					if off := s.Offset - fleetTime - lead; off.Abs() > jitter+time.Millisecond {
						t.Fatalf("%d servers, %v of jitter: after %s, server %d is out by %v", size, jitter, after, i, off)
					}
				}
			}
			restartAll := func(wrong, saved time.Duration) {
				for i := range size {
					f.restart(i, wrong, saved)
				}
			}
			for _, wrong := range []time.Duration{2 * time.Hour, -2 * time.Hour, time.Second} {
				restartAll(0, 0)
				f.restart(0, wrong, 0)
				expect("a cold start", 0)
				f.restart(0, -wrong, 0)
				expect("a restart", 0)
				f.servers[0].wrong = 10 * wrong
				expect("a step of a wall clock", 0)
				f.servers[0].Offset += wrong
				expect("a step of a monotonic clock", 0)
			}
			for _, s := range f.servers {
				s.wrong = time.Hour
			}
			expect("a step of every wall clock", 0) // which only an operator can confirm
			restartAll(0, fleetTime+time.Hour)
			expect("a restart of all with earlier wall clocks", time.Hour)
		}
	}
}

// An hour of pings.
func TestClocksDoNotCreep(t *testing.T) {
	f := &clockFleet{rand.New(rand.NewPCG(1, 2)), 20 * time.Millisecond, make([]*fleetServer, 20)}
	for i := range f.servers {
		f.restart(i, 0, 0)
	}
	f.ping(3600 * len(f.servers))
	for _, s := range f.servers {
		if off := s.Offset - fleetTime; off.Abs() > time.Millisecond {
			t.Errorf("a clock has crept by %v", off)
		}
	}
}

// handLink is one end of a link whose frames are carried by the test.
type handLink struct {
	*receiver
	far      net.Conn
	arriving map[time.Duration][]byte
}

func newHandLink(t *testing.T) *handLink {
	p := &peer{m: prepare(t).Mesh}
	p.region.Store(&region{})
	near, far := net.Pipe()
	l := &link{p: p, lane: LaneTag, conn: p.m.cfg.Loop.NewConn(near, true), cancel: func() {}}
	h := &handLink{newReceiver(l, Hello{}), far, map[time.Duration][]byte{}}
	l.conn.Start(h.receiver, nil)
	return h
}

func (h *handLink) tick(now, arrival time.Duration, to *handLink) {
	h.l.p.mu.Lock()
	before := h.l.written
	h.l.pingAndPong(now)
	to.arriving[arrival] = make([]byte, h.l.written-before)
	h.l.p.mu.Unlock()
	_, _ = io.ReadFull(h.far, to.arriving[arrival]) // a failure shows as a damaged frame
}

func (h *handLink) read(t *testing.T, now time.Duration) {
	h.readAt, h.l.p.lanes[LaneTag].usedAt = now, now // in use, so that pongs are held for the next tick
	for in := h.arriving[now]; len(in) > 0; {
		kind, payload, size, err := frame.Checked.Parse(in)
		if err := cmp.Or(err, h.control(kind, payload)); err != nil {
			t.Fatal(err)
		}
		in = in[size:]
	}
}
