package clock

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

var clockSeeds = flag.Uint64("clock-seeds", 12, "how many seeds TestWrongMinoritiesNeverHaveTheirTimeConfirmed runs for each size")

const fleetTime = 1000 * time.Hour

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// timeWorld runs the production clock on simulated servers in three regions. As in a real
// cluster, each links only to those that it shares a shard with, and to those that its clock wants.
type timeWorld struct {
	*rand.Rand
	now     time.Duration // true time, less fleetTime
	servers []*timeServer // server i has the id i+1, and is in region i%3
	views   []quorum.View
	others  []quorum.View // of other spaces
	sites   Sites
	cut     int        // the region that is cut off, or -1
	apart   quorum.Set // these are cut off too, from all but each other
}

type timeServer struct {
	dialer  Dialer
	*Clock  // nil while it is down
	id      quorum.ServerID
	near    quorum.Set
	zero    time.Duration // the true time at which its timer read zero
	wrong   time.Duration // its wall clock
	saved   time.Duration
	rest    Saved // but for its Time
	syncsIn int   // one step in so many, if not every one
	wakeAt  time.Duration
}

func newTimeWorld(seed uint64, size int) *timeWorld {
	w := &timeWorld{Rand: rand.New(rand.NewPCG(seed, 1)), cut: -1}
	for i := range size {
		w.servers = append(w.servers, &timeServer{id: quorum.ServerID(i + 1), saved: fleetTime})
	}
	for i := range size { // a ring of replica sets
		set := quorum.Set{w.servers[i].id, w.servers[(i+1)%size].id, w.servers[(i+2)%size].id}
		slices.Sort(set)
		w.views = append(w.views, quorum.View{Current: quorum.Config{Members: set}})
		for _, a := range set {
			for _, b := range set {
				w.servers[a-1].near.Add(b)
			}
		}
	}
	for _, s := range w.servers {
		w.boot(s)
	}
	return w
}

func (w *timeWorld) timer(s *timeServer) time.Duration { return w.now - s.zero }
func (w *timeWorld) runs(s *timeServer) bool           { return s.Clock != nil && w.now >= s.wakeAt }
func (w *timeWorld) lead(s *timeServer) time.Duration  { return s.At(w.timer(s)) - fleetTime - w.now }
func (s *timeServer) region() int                      { return int(s.id-1) % 3 }

func (w *timeWorld) reaches(s, peer *timeServer) bool {
	return w.runs(peer) && (s.region() == w.cut) == (peer.region() == w.cut) && w.apart.Has(s.id) == w.apart.Has(peer.id)
}

func (w *timeWorld) boot(s *timeServer) {
	w.stop(s)
	s.zero, s.wakeAt, s.rest.Time = w.now-time.Second, 0, s.saved
	s.Clock = New(func() time.Duration { return fleetTime + s.zero + s.wrong }, s.rest, w.timer(s))
	s.voters = NewVoters(s.id, w.views, w.others...).At(w.sites)
	s.Beat(w.timer(s))
}

// stop leaves the server's last readings with its peers for a while, as a silent death does.
func (w *timeWorld) stop(s *timeServer) { s.Clock = nil }

// step is a quarter of a second, in which each server hears some of its peers.
func (w *timeWorld) step(check func(*timeServer)) {
	w.now += timing.SlowPoll
	for _, s := range w.servers {
		if w.runs(s) {
			s.Beat(w.timer(s))
			check(s)
		}
	}
	w.now += 50 * time.Millisecond
	wanted := make([][]quorum.ServerID, len(w.servers))
	for i, s := range w.servers {
		if w.runs(s) {
			wanted[i] = s.dialer.Next(s.Wants(), func(id quorum.ServerID) bool { return w.reaches(s, w.servers[id-1]) })
		}
	}
	for _, i := range w.Perm(len(w.servers)) {
		s := w.servers[i]
		for _, j := range w.Perm(len(w.servers)) {
			switch peer := w.servers[j]; {
			case !w.runs(s) || i == j || w.IntN(3) > 0:
			case !w.reaches(s, peer):
				if w.IntN(5) == 0 {
					s.Forget(peer.id)
				}
			case s.near.Has(peer.id) || slices.Contains(wanted[i], peer.id) || slices.Contains(wanted[j], s.id):
				trip := time.Duration(w.Int64N(int64(20 * time.Millisecond)))
				s.Observe(peer.id, peer.Read(w.timer(peer)-trip), w.timer(s), 0, 25*time.Millisecond)
				check(s)
			default:
				s.Forget(peer.id)
			}
		}
		if !w.runs(s) {
			continue
		}
		if t, ok := s.ToSave(w.timer(s)); ok && (s.syncsIn == 0 || w.IntN(s.syncsIn) == 0) {
			s.saved, s.rest = t.Time, t
			s.NoteSaved(s.Proposals, w.timer(s))
		}
	}
}

func (w *timeWorld) runFor(d time.Duration, check func(*timeServer)) {
	for end := w.now + d; w.now < end; {
		w.step(check)
	}
}

// rightIfConfirmed is the promise. An unconfirmed clock mustn't be ahead either, because it dates plain writes.
func (w *timeWorld) rightIfConfirmed(t *testing.T) func(*timeServer) {
	return func(s *timeServer) {
		if lead := w.lead(s); lead > Tolerance || lead < -Tolerance && s.Confirmed {
			t.Fatalf("at %v, the clock of server %d is out by %v; confirmed: %t", w.now, s.id, lead, s.Confirmed)
		}
	}
}

func (w *timeWorld) requireConfirmed(t *testing.T, within time.Duration) {
	t.Helper()
	w.runFor(within, w.rightIfConfirmed(t))
	for _, s := range w.servers {
		if w.runs(s) && !s.Confirmed {
			t.Fatalf("at %v, server %d is still unconfirmed: %d", w.now, s.id, s.Status())
		}
	}
}

// Any of one region's wall clocks are wrong, and all by the same amount, which is the worst. Any timer may leap.
func TestWrongMinoritiesNeverHaveTheirTimeConfirmed(t *testing.T) {
	for _, size := range []int{3, 6, 9, 60} {
		for seed := range *clockSeeds {
			if size == 60 && seed%4 != 0 {
				continue
			}
			t.Run(fmt.Sprint(size, " servers, seed ", seed), func(t *testing.T) {
				w := newTimeWorld(seed, size)
				wrong := []time.Duration{2 * time.Hour, -24 * time.Hour, 5 * time.Second}[w.IntN(3)]
				for range 40 {
					w.strike(wrong)
					w.runFor(time.Duration(w.Int64N(int64(3*time.Second))), w.rightIfConfirmed(t))
				}
				w.cut = -1
				for _, s := range w.servers {
					// A timer that has leapt votes for its leap until a peer has the time, or it is restarted.
					if s.Clock == nil || s.kept != 0 || s.wakeAt > w.now {
						w.boot(s)
					}
				}
				w.requireConfirmed(t, 10*time.Second)
			})
		}
	}
}

func (w *timeWorld) strike(wrong time.Duration) {
	one := w.servers[w.IntN(len(w.servers))]
	kind, share := w.IntN(8), []int{0, 30, 100}[w.IntN(3)]
	for _, s := range w.servers {
		if s != one && w.IntN(100) >= share {
			continue
		}
		switch kind {
		case 0:
			w.stop(s)
		case 1, 2:
			w.boot(s)
		case 3:
			w.cut = w.IntN(4) - 1
		case 4, 5:
			if s.region() == 2 {
				s.wrong = wrong
			}
		case 6:
			s.wakeAt = w.now + time.Duration(w.Int64N(int64(10*time.Second)))
		case 7:
			if s.region() == 2 {
				s.zero -= time.Hour
			}
		}
	}
}

// The cost of the rule: a cold start needs a quorum, and no more.
func TestSixtyServersHaveTheTimeWithARegionDark(t *testing.T) {
	w := newTimeWorld(1, 60)
	for _, s := range w.servers {
		if s.region() == 0 {
			w.stop(s)
		}
	}
	links := 0
	for _, s := range w.servers {
		if w.runs(s) {
			widest := Dialer{batch: len(w.servers)}
			links += len(widest.Next(s.Wants(), func(id quorum.ServerID) bool { return w.reaches(s, w.servers[id-1]) }))
		}
	}
	if links > 2*hubCount*len(w.servers) {
		t.Errorf("a cold start wants %d links", links)
	}
	w.requireConfirmed(t, 5*time.Second)
}

// NTP slews a timer too. A region whose NTP is wrong therefore drifts while it is cut off, and no gap shows.
func TestARegionThatDriftedBehindACutGivesWay(t *testing.T) {
	for _, size := range []int{3, 6, 60} {
		for _, drift := range []time.Duration{time.Minute, -time.Minute} {
			w := newTimeWorld(1, size)
			w.requireConfirmed(t, 5*time.Second)
			right, drifted := w.servers[0], w.servers[2]
			w.cut = 2
			w.runFor(20*time.Second, w.rightIfConfirmed(t))
			for _, s := range w.servers {
				if s.region() == w.cut {
					s.Offset += drift
					s.lowerBound += drift
					s.first = interval{s.first.from + drift, s.first.to + drift}
				}
			}
			hear := func(s, peer *timeServer) { s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, 0) }
			clear(right.peers) // so that the first whom it hears outnumber it
			for _, s := range w.servers {
				if s.region() == w.cut {
					hear(drifted, s)
					delete(drifted.peers, drifted.id)
					hear(right, s)
					w.rightIfConfirmed(t)(right)
				}
			}
			if hear(drifted, right); drifted.Confirmed && w.lead(drifted).Abs() > Tolerance {
				t.Fatalf("of %d servers, one that drifted by %v is sure of its time, though it has heard a right one", size, drift)
			}
			w.cut = -1
			w.runFor(10*time.Second, func(s *timeServer) {
				if s.region() != 2 {
					w.rightIfConfirmed(t)(s)
				}
			})
			w.requireConfirmed(t, time.Second)
		}
	}
}

// Two servers of three are fast, and were given the right time as they started. A freeze must not let their wall clocks win.
func TestServersThatWereFrozenTogetherResumeTheirTime(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	for _, s := range w.servers[1:] {
		s.wrong = 2 * time.Hour
		w.boot(s)
		for _, peer := range w.servers {
			if peer != s {
				s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, 0)
			}
		}
		w.requireConfirmed(t, 5*time.Second)
	}
	for _, s := range w.servers {
		s.wakeAt = w.now + 10*time.Second
	}
	w.requireConfirmed(t, 15*time.Second)
}

func TestAReadingThatSaysTooLittleConfirmsNothing(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	s, peer := w.servers[0], w.servers[1]
	s.zero -= time.Hour
	if s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, time.Hour); s.Confirmed {
		t.Error("a pong to a ping from before a leap confirmed the time")
	}
	s.wrong = 3 * time.Second
	w.boot(s)
	if s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, 4*time.Second); s.Confirmed {
		t.Error("a handshake of 4 s confirmed the time")
	}
}

// The timer stands still while a machine is suspended.
func TestASuspendedServerGivesUpItsTime(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	w.servers[0].wakeAt = w.now + time.Minute
	w.runFor(time.Minute-time.Second, w.rightIfConfirmed(t))
	w.servers[0].zero += time.Minute
	w.requireConfirmed(t, 5*time.Second)
}

// With the third server down and no NTP, two timers drift apart for as long as that lasts.
func TestTwoTimersThatDriftStayTogether(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.stop(w.servers[2])
	w.requireConfirmed(t, 5*time.Second)
	for range 3000 {
		w.servers[0].zero -= time.Millisecond
		w.step(func(s *timeServer) {
			if !s.Confirmed {
				t.Fatalf("at %v, server %d is unconfirmed", w.now, s.id)
			}
		})
	}
}

// Two servers of three restart together with fast clocks, and hear each other before the third.
func TestARunningServersTimeIsWorthMoreThanAQuorumOfWallClocks(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	for _, s := range w.servers[1:] {
		s.wrong = 2 * time.Hour
		w.boot(s)
	}
	w.cut = 0
	a, b := w.servers[1], w.servers[2]
	a.Observe(b.id, b.Read(w.timer(b)), w.timer(a), 0, 0)
	w.step(w.rightIfConfirmed(t))
	a.Observe(1, w.servers[0].Read(w.timer(w.servers[0])), w.timer(a), 0, 0)
	b.Observe(a.id, a.Read(w.timer(a)), w.timer(b), 0, 0)
	w.cut = -1
	w.requireConfirmed(t, 5*time.Second)
}

// After a power cut, the first two servers of nine to start share a shard, and are fast.
func TestTheMajorityOfOneShardSetsNoClock(t *testing.T) {
	w := newTimeWorld(1, 9)
	for _, s := range w.servers[2:] {
		w.stop(s)
	}
	w.servers[0].wrong, w.servers[1].wrong = 2*time.Hour, 2*time.Hour
	for _, s := range w.servers[2:] {
		w.runFor(3*time.Second, w.rightIfConfirmed(t))
		w.boot(s)
	}
	w.requireConfirmed(t, 10*time.Second)
}

func TestAClockResumesFromTheLastTimeThatItShowed(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	s := w.servers[0]
	now := w.timer(s) + 900*time.Millisecond
	s.CheckGap(now)
	shown := s.At(now)
	if s.CheckGap(now + time.Minute); s.At(now+time.Minute) != shown {
		t.Errorf("a freeze moved the clock by %v", s.At(now+time.Minute)-shown)
	}
}

// The cluster clock has a lead, and one server ran on alone and saved a later time than the others resumed from.
func TestAPeersTimeWinsOverALaterSavedOne(t *testing.T) {
	w := newTimeWorld(1, 3)
	late := w.servers[2]
	for _, s := range w.servers {
		s.saved += time.Hour
		w.boot(s)
	}
	w.stop(late)
	w.runFor(5*time.Second, func(*timeServer) {})
	w.stop(w.servers[1])
	late.saved += 30 * time.Second
	w.boot(late)
	w.runFor(5*time.Second, func(*timeServer) {})
	if apart := w.lead(late) - w.lead(w.servers[0]); apart.Abs() > Tolerance || !late.Confirmed {
		t.Errorf("the two are %v apart; confirmed: %t", apart, late.Confirmed)
	}
}

// Two servers start, and one is 0.9 s slow. What they date must not go early when the third starts.
func TestASlightlySlowStartIsMadeUpSlowly(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.servers[1].wrong = -900 * time.Millisecond
	w.stop(w.servers[2])
	for _, s := range w.servers[:2] {
		s.saved -= time.Minute
		w.boot(s)
	}
	w.requireConfirmed(t, 5*time.Second)
	before := w.lead(w.servers[0])
	w.servers[2].saved -= time.Minute
	w.boot(w.servers[2])
	if w.requireConfirmed(t, 5*time.Second); w.lead(w.servers[0])-before > 50*time.Millisecond {
		t.Errorf("the clock gained %v in 5 s", w.lead(w.servers[0])-before)
	}
}
