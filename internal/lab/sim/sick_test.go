package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// An illness leaves a server running. begin goes on for as long as lasts says so.
type illness struct {
	name   string
	cause  health.Cause // that it must be reported as, unless that is Well
	silent bool         // it may stop heartbeats, so stand-ins may take seats as well
	begin  func(w *ward, m *machine, lasts func() bool)
}

var (
	slowLink = illness{name: "slow link", cause: health.SlowLink, begin: func(w *ward, m *machine, _ func() bool) { w.delay[m.id] = 200 * ms }}
	slowDisk = illness{name: "slow disk", cause: health.SlowDisk, begin: func(_ *ward, m *machine, _ func() bool) { m.slowSync = 200 * ms }}
	starved  = illness{name: "starved CPU", cause: health.SlowCPU, begin: func(w *ward, m *machine, lasts func() bool) {
		w.every(150*ms, lasts, func() { m.proc.pause(148 * ms) })
	}}
	lossy = illness{name: "lossy link", silent: true, begin: func(w *ward, m *machine, _ func() bool) {
		w.drops[m.id] = func(*packet) bool { return w.chance(100) }
	}}
	dropsLarge = illness{name: "large packets dropped", cause: health.LargePackets, begin: func(w *ward, m *machine, _ func() bool) { w.drops[m.id] = isLarge }}
	flapping   = illness{name: "flapping link", silent: true, begin: func(w *ward, m *machine, _ func() bool) {
		began := w.now // each outage is too short for gossip to give the server up
		w.drops[m.id] = func(*packet) bool { return (w.now-began)%(5*time.Second) < 2*time.Second }
	}}
	illnesses = []illness{slowLink, slowDisk, starved, lossy, dropsLarge, flapping}
)

// isLarge takes every probe for large, as on a connection a small one waits behind a large one.
func isLarge(k *packet) bool {
	switch m := k.Body.(type) {
	case *health.Probe, *reconfig.Values:
		return true
	case *register.Message:
		return len(m.Value.Data) > 0
	case *node.Request:
		return len(m.Value.Data) > 0
	case *node.Reply:
		return len(m.Version.Value.Data) > 0
	}
	return false
}

// ward is a scene whose servers can fall ill. Regions are 40 ms apart, and clients call all the time at the servers that are well.
type ward struct {
	scene
	ill   map[quorum.ServerID]*illness
	delay map[quorum.ServerID]time.Duration
	drops map[quorum.ServerID]func(*packet) bool
	began map[quorum.ServerID]int // seats

	copiedFromIll int
}

func withWard(servers, regions int) mix {
	m := withHeartbeats(servers, regions)
	m.Shards, m.Objects, m.CopyRate = 16, maxObjects, 100<<20
	return m
}

func newWard(s scene) *ward {
	w := &ward{scene: s, ill: map[quorum.ServerID]*illness{}, delay: map[quorum.ServerID]time.Duration{}, drops: map[quorum.ServerID]func(*packet) bool{}}
	w.loses = func(k *packet) bool {
		if _, values := k.Body.(*reconfig.Values); values && w.ill[k.from.id] != nil && !w.holds(k.to, k.Shard) {
			w.copiedFromIll++
		}
		return slices.ContainsFunc([]quorum.ServerID{k.from.id, k.to}, func(id quorum.ServerID) bool { return w.drops[id] != nil && w.drops[id](k) })
	}
	w.lay()
	w.every(200*ms, func() bool { return true }, func() {
		well := slices.DeleteFunc(w.running(), func(p *process) bool { return w.ill[p.id] != nil })
		w.atOneOf(well, func(p *process) {
			w.call(p, oneOf(w.dice, opRead, opWrite), oneOf(w.dice, w.objects...), 5*time.Second, nil)
		})
	})
	w.runFor(5 * time.Second)
	w.began = w.seatCounts()
	return w
}

func playWard(t *testing.T, m mix, script func(*ward)) {
	t.Helper()
	playWith(t, m, func(s scene) { script(newWard(s)) })
}

// lay sets the latency of every route.
func (w *ward) lay() {
	for _, from := range w.machines {
		for _, to := range w.machines {
			if from.route(to.id).calm = ms + w.delay[from.id]; from.region != to.region {
				from.route(to.id).calm += 19 * ms
			}
		}
	}
}

func (w *ward) every(gap time.Duration, lasts func() bool, f func()) {
	if lasts() {
		f()
		w.after(gap, func() { w.every(gap, lasts, f) })
	}
}

func (w *ward) infect(m *machine, with illness) {
	w.logf(m, "FAULT %s", with.name)
	w.ill[m.id] = &with
	with.begin(w, m, func() bool { return w.ill[m.id] == &with && m.proc != nil })
	w.lay()
}

func (w *ward) cure(m *machine) {
	delete(w.ill, m.id)
	delete(w.delay, m.id)
	delete(w.drops, m.id)
	m.slowSync = 0
	w.lay()
}

func (w *ward) in(region string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.region != region })
}

func (w *ward) holds(id quorum.ServerID, s quorum.Shard) bool { return w.chains[s].installed.Has(id) }

func (w *ward) seatCounts() map[quorum.ServerID]int {
	seats := map[quorum.ServerID]int{}
	for _, c := range w.chains {
		for _, id := range c.installed.Members {
			seats[id]++
		}
	}
	return seats
}

func (w *ward) configurations() (n int) {
	for _, c := range w.chains {
		n += len(c.configs)
	}
	return n
}

// watch lets d pass, and checks all the time.
func (w *ward) watch(d time.Duration, check func()) {
	for end := w.now + d; w.now < end; w.runFor(100 * ms) {
		check()
	}
}

func (w *ward) requireNoVerdictOnTheWell() {
	for _, p := range w.running() {
		if s := p.node.Status().Sickness(); s.Sick() && w.ill[p.id] == nil {
			w.failf("%v is well, and says %+v", p, s)
		}
	}
}

func (w *ward) requireNoMoves(d time.Duration) {
	before := w.configurations()
	if w.runFor(d); w.configurations() != before {
		w.failf("shards move: the seats were %v, and are %v", w.began, w.seatCounts())
	}
}

func (w *ward) requireNoFailedCall() {
	for _, c := range w.calls {
		if c.ended && c.status != register.OK {
			w.failf("%v fails, though its shard has a healthy majority", c)
		}
	}
}

func (w *ward) awaitEviction(m *machine) {
	w.await(40*time.Second, func() string {
		if seats := w.seatCounts()[m.id]; seats > 0 || !m.proc.node.Status().Sickness().Lasting {
			return fmt.Sprintf("%v has %d seats, and says %+v", m, seats, m.proc.node.Status().Sickness())
		}
		return ""
	})
}

func (w *ward) awaitSeats(m *machine) (took time.Duration) {
	began := w.now
	w.awaitDone(5*time.Minute, "the return of the seats", func() bool { return w.seatCounts()[m.id] > 0 })
	return w.now - began
}

func TestSickServerIsNamedAndEvictedAndReturns(t *testing.T) {
	for _, ill := range illnesses {
		for _, servers := range []int{6, 12} {
			t.Run(fmt.Sprint(ill.name, " among ", servers), func(t *testing.T) {
				playWard(t, withWard(servers, 3), func(w *ward) {
					m, observer := w.in("b")[0], w.in("a")[0].proc
					w.infect(m, ill)
					w.awaitDone(15*time.Second, "the diagnosis", func() bool {
						w.requireNoVerdictOnTheWell()
						return slices.ContainsFunc(observer.node.Status().Troubles(), func(t node.Trouble) bool {
							return t.ID == m.id && t.Sick() && (t.Cause == ill.cause || ill.cause == health.Well)
						})
					})
					w.awaitEviction(m)
					w.watch(10*time.Second, w.requireNoVerdictOnTheWell)
					w.requireNoMoves(time.Minute)
					w.require(w.copiedFromIll == 0 || ill.silent, "a shard was copied from the sick server")
					w.cure(m)
					w.require(w.awaitSeats(m) >= 20*time.Second, "the seats came back before the server had proved well")
					w.requireNoFailedCall()
				})
			})
		}
	}
}

func TestSickServerReturnsMoreSlowlyEachTime(t *testing.T) {
	playWard(t, withWard(6, 3), func(w *ward) {
		m, last := w.in("b")[0], time.Duration(0)
		for range 3 {
			w.infect(m, slowLink)
			w.awaitEviction(m)
			w.cure(m)
			took := w.awaitSeats(m)
			w.require(took > last*3/2, fmt.Sprintf("the seats came back after %v, and the time before after %v", took, last))
			last = took
			w.runFor(5 * time.Second)
		}
	})
}

// With three servers there is nowhere to move a seat, and calls must do without the sick one for good.
func TestSickServerIsGoneAround(t *testing.T) {
	playWard(t, withWard(3, 3), func(w *ward) {
		m := w.in("b")[0]
		w.infect(m, dropsLarge)
		w.requireNoMoves(30 * time.Second)
		for _, kind := range []opKind{opWrite, opRead, opWrite} {
			began := w.now
			c := w.call(w.in("a")[0].proc, kind, w.objects[0], time.Second, nil)
			w.stepUntil(func() bool { return c.ended })
			w.require(w.now-began < 60*ms, fmt.Sprintf("%v took %v, which is more than a round trip", c, w.now-began))
		}
		w.requireNoFailedCall()
	})
}

func TestSickRegionOrClusterGetsNoVerdict(t *testing.T) {
	for _, ill := range []illness{slowLink, slowDisk, starved} {
		for _, regions := range [][]string{{"b"}, {"b", "c"}, {"a", "b", "c"}} {
			t.Run(fmt.Sprint(ill.name, " in ", regions), func(t *testing.T) {
				playWard(t, withWard(9, 3), func(w *ward) {
					for _, region := range regions {
						for _, m := range w.in(region) {
							w.infect(m, ill)
						}
					}
					w.watch(40*time.Second, func() {
						for _, p := range w.running() {
							w.require(!p.node.Status().Sickness().Sick(), fmt.Sprintf("%v says %+v", p, p.node.Status().Sickness()))
						}
					})
					w.require(maps.Equal(w.began, w.seatCounts()), "seats have moved")
				})
			})
		}
	}
}

// The first is sick until the second is as slow. Its report must then go on showing that.
func TestSickNeighboursDoNotTakeTurns(t *testing.T) {
	playWard(t, withWard(6, 3), func(w *ward) {
		first, second := w.in("b")[0], w.in("b")[1]
		w.infect(first, slowDisk)
		w.awaitDone(10*time.Second, "the diagnosis", func() bool { return first.proc.node.Status().Sickness().Sick() })
		w.infect(second, slowDisk)
		w.watch(time.Minute, func() {
			w.require(!second.proc.node.Status().Sickness().Sick(), "the second is no slower than the first, and is sick")
		})
		w.require(!first.proc.node.Status().Sickness().Sick(), "the first is still sick")
	})
}

// These servers hear no report of each other's, and so each asks to be evicted.
func TestSickMajorityOfARegionKeepsItsSeats(t *testing.T) {
	playWard(t, withWard(9, 3), func(w *ward) {
		for _, m := range w.in("b")[:2] {
			w.infect(m, dropsLarge)
		}
		w.requireNoMoves(40 * time.Second)
		w.require(w.in("b")[0].proc.node.Status().Sickness().Lasting, "the scene has no lasting verdict")
	})
}

func TestSickServerKeepsSeatsThatNobodyHasRoomFor(t *testing.T) {
	playWard(t, withWard(6, 3), func(w *ward) {
		w.in("b")[1].fullness = node.DiskNearlyFull
		w.runFor(5 * time.Second)
		w.infect(w.in("b")[0], slowLink)
		w.requireNoMoves(40 * time.Second)
	})
}

// Over a bad link, gossip gives healthy servers up.
func TestSickServerTakesNoSeatOfANeighbourThatItThinksDead(t *testing.T) {
	playWard(t, withWard(6, 3), func(w *ward) {
		sick, neighbour := w.in("b")[0].proc, w.in("b")[1]
		w.infect(sick.machine, slowLink)
		w.awaitEviction(sick.machine)
		w.runFor(5 * time.Second)
		sick.liedUntil = w.now + 20*time.Second
		sick.tell(slices.DeleteFunc(slices.Clone(sick.members), func(m node.Member) bool { return m.ID == neighbour.id }))
		w.requireNoMoves(30 * time.Second)
	})
}

func TestSickForAMomentCostsNothing(t *testing.T) {
	playWard(t, withWard(6, 3), func(w *ward) {
		m := w.in("b")[0]
		w.infect(m, slowLink)
		w.after(4*time.Second, func() { w.cure(m) })
		w.requireNoMoves(8 * time.Second)
		w.requireNoVerdictOnTheWell()
		w.requireNoMoves(30 * time.Second)
	})
}

// Gossip goes on listing servers that exchange nothing, as when a firewall passes only UDP.
func TestSickClusterThatOnlyGossipsIsNotServing(t *testing.T) {
	playWard(t, withWard(3, 3), func(w *ward) {
		for _, m := range w.machines {
			w.drops[m.id] = func(*packet) bool { return true }
		}
		w.runFor(3 * time.Second)
		for _, p := range w.running() {
			w.require(len(p.node.Status().Health().Blocked) == w.mix.Shards && p.node.Status().CutOff(), p.String()+" says that it serves")
		}
		clear(w.drops)
		w.runFor(3 * time.Second)
		for _, p := range w.running() {
			w.require(p.node.Status().Health().Settled() && !p.node.Status().CutOff(), p.String()+" says that it doesn't serve")
		}
	})
}

var epidemics = flag.Int("epidemics", 40, "how many seeds TestSickServersAtRandom runs")

func TestSickServersAtRandom(t *testing.T) {
	t.Parallel()
	evictions := 0
	for seed := range uint64(*epidemics) {
		w := newWorld(seed, nil)
		if err := w.try(func() { evictions += scene{w}.epidemic() }); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if evictions < *epidemics/4 {
		t.Errorf("only %d servers were evicted", evictions)
	}
}

// epidemic makes any servers ill at any times. In some seeds a server then dies, while seats are on the move.
func (s scene) epidemic() (evicted int) {
	regions := oneOf(s.dice, 1, 2, 3, 3)
	s.mix = withWard(regions*oneOf(s.dice, 2, 3, 4)+s.IntN(3)+6/regions-2, regions)
	if s.mix.Servers >= 6 && s.chance(300) {
		s.mix.Replicas = 5
	}
	s.bootstrap()
	s.runFor(5 * time.Second)
	w := newWard(s)
	gentle, share := w.chance(600), oneOf[perMille](w.dice, 150, 300, 600)
	for _, m := range w.machines {
		if ill := oneOf(w.dice, illnesses...); w.chance(share) && !(gentle && ill.silent) {
			w.after(w.upTo(10*time.Second), func() { w.infect(m, ill) })
		}
	}
	w.watch(time.Minute, func() {
		if gentle {
			w.requireBoundedEviction()
		}
		w.requireMajorities()
	})
	if gentle {
		w.requireNoMoves(30 * time.Second)
	}
	for _, m := range w.machines {
		if w.seatCounts()[m.id] == 0 && w.began[m.id] > 0 {
			evicted++
		}
	}
	w.killDuringEviction()
	for _, m := range w.machines {
		w.cure(m)
	}
	w.await(15*time.Minute, func() string {
		w.runFor(time.Second)
		if troubles := w.running()[0].node.Status().Troubles(); len(troubles) > 0 {
			return fmt.Sprintf("all are cured, and %+v", troubles)
		}
		return w.unsettled()
	})
	w.checkHistory()
	return evicted
}

// killDuringEviction makes one more server ill, and kills another about when the first one's seats move.
func (w *ward) killDuringEviction() {
	if m := oneOf(w.dice, w.machines...); w.ill[m.id] == nil {
		w.infect(m, slowLink)
	}
	w.runFor(7*time.Second + w.upTo(3*time.Second))
	victim := oneOf(w.dice, w.machines...)
	if w.canLose(victim.id) {
		w.replace(victim, "dies")
	}
	w.watch(10*time.Second, w.requireMajorities)
}

// requireMajorities requires every configuration that may be in use to have all its members, and a majority of them running.
func (w *ward) requireMajorities() {
	for s, c := range w.chains {
		for _, config := range c.active() {
			if len(config.Members) < w.mix.Replicas || !config.Majority(func(id quorum.ServerID) bool { return w.listener(id) != nil }) {
				w.failf("shard %d is on %v", s, quorum.View{Current: config})
			}
		}
	}
}

// requireBoundedEviction requires that seats stay in their region, and that only a few ill servers of each lose any.
func (w *ward) requireBoundedEviction() {
	seats := w.seatCounts()
	for r := range w.mix.Regions {
		members, gained, empty := w.in(regionName(r)), 0, 0
		for _, m := range members {
			gained += seats[m.id] - w.began[m.id]
			if seats[m.id] == 0 && w.began[m.id] > 0 {
				empty++
				w.require(w.ill[m.id] != nil, m.String()+" is well, and has lost its seats")
			}
		}
		w.require(gained == 0, "seats have changed region")
		w.require(empty <= max(len(members)/4, 1), fmt.Sprintf("%d of the %d servers of region %s are out", empty, len(members), regionName(r)))
	}
}
