package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

var homeSeeds = flag.Int("home-seeds", 100, "how many seeds TestHomesRegainTheirShapeAfterAStorm runs")

// farFrom stands for the region that a home's servers find nearest.
func (w *world) farFrom(home string) string {
	switch {
	case w.mix.Regions == 1:
		return ""
	case home == "b":
		return "a"
	}
	return "b"
}

func (w *world) moveSpace(p *process, sp space.Space, home string) {
	p.run(func() {
		w.logf(p.machine, "is asked to move %v to %s", sp, home)
		p.node.Operator().MoveSpace(sp.Name, home, w.farFrom(home), callLimit, func(err error) { w.markIf(err == nil, "a home is moved") })
	})
}

// where lists the machines of a region, such as "a", or of a zone, such as "a0".
func (w *world) where(place string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !strings.HasPrefix(m.region+w.zoneOf(m.id), place) })
}

func (w *world) cutOff(place string, d time.Duration) {
	w.logf(nil, "%s is cut off for %v", place, d)
	inside := w.where(place)
	for _, m := range inside {
		for _, other := range w.machines {
			if !slices.Contains(inside, other) {
				scene{w}.cutBothWays(m, other, d)
			}
		}
	}
}

// misshapen names a shard that the servers could give a better shape, by its home or by its zones.
func (w *world) misshapen() string {
	table := w.spaces.agreed.Table(w.mix.Shards)
	for s, chain := range w.chains {
		sp, c := table.OfShard(s), chain.installed
		members := func(place string) int {
			return len(slices.DeleteFunc(w.where(place), func(m *machine) bool { return !c.Has(m.id) }))
		}
		atHome, copies := len(w.where(sp.Home)), len(c.Members)
		abroad := len(w.machines) - atHome
		if sp.Home != "" && members(sp.Home) != min(atHome, copies-min(abroad, 1)) || sp.Far != "" && len(w.where(sp.Far)) > 0 && members(sp.Far) == 0 {
			return fmt.Sprintf("shard %d, whose home is %s, is in %s", s, sp.Home, w.regionsOf(c))
		}
		for _, out := range w.machines {
			for _, in := range w.where(out.region) {
				if w.mix.Zones > 0 && !c.Has(in.id) && members(out.region+w.zoneOf(out.id)) > copies/2 && members(in.region+w.zoneOf(in.id)) < copies/2 {
					return fmt.Sprintf("shard %d depends on the zone of %v, though %v could take a copy", s, out, in)
				}
			}
		}
	}
	return ""
}

func (w *world) regionsOf(c quorum.Config) string {
	var regions []string
	for _, id := range c.Members {
		regions = append(regions, w.disks[id].region)
	}
	slices.Sort(regions)
	return strings.Join(regions, "")
}

func TestHomesRegainTheirShapeAfterAStorm(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for seed := range uint64(*homeSeeds) {
		w := newWorld(seed, nil)
		w.marks = marks
		if err := w.try(w.stormAtHome); err != nil {
			t.Errorf("seed %d: %.600v", seed, err)
		}
	}
	for _, mark := range []string{"a home is moved", "a region is cut off", "a zone is lost"} {
		if marks[mark] == 0 {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

// stormAtHome is a usual run, in which zones also go down, regions are cut off and a home is moved.
func (w *world) stormAtHome() {
	w.mix = drawMix(w.dice)
	w.mix.Regions, w.mix.Zones = oneOf(w.dice, 1, 2, 3, 3), oneOf(w.dice, 0, 2, 3, 3)
	w.mix.Servers = max(w.mix.Servers, w.mix.Regions*oneOf(w.dice, 1, 2, 3))
	w.mix.Shards, w.mix.Objects, w.mix.RivalInits, w.mix.SplitInits = 1, 1, false, false
	w.mix.Spaces = []space.Space{{Name: "plaza", Home: "a", Far: w.farFrom("a"), Survive: space.Zone, Shards: oneOf(w.dice, 1, 2)}}
	w.createCounters()
	w.bootstrap()
	w.runFor(5 * time.Second)
	w.createSpaces()
	w.repeat(2*time.Second, func(p *process) {
		switch w.IntN(3) {
		case 0:
			w.moveSpace(p, w.mix.Spaces[0], w.anyRegion())
		case 1:
			w.mark("a region is cut off")
			w.cutOff(p.region, w.spell(6*time.Second))
		default:
			w.markIf(w.mix.Zones > 0, "a zone is lost")
			down := w.spell(6 * time.Second)
			for _, m := range w.where(p.region + w.zoneOf(p.id)) {
				w.crash(m, down)
			}
		}
	})
	w.storm()
	w.healMajorities()
	w.healAll()
	w.await(handoverLimit, w.misshapen)
	w.checkHistory()
	w.checkCounters()
}

// homeScene has three regions of three zones with a server in each, and a space whose home is a.
type homeScene struct{ scene }

func playAtHome(t *testing.T, script func(homeScene)) {
	t.Helper()
	m := withHeartbeats(9, 3)
	m.Zones, m.Shards, m.Spaces = 3, 3, []space.Space{{Name: "plaza", Home: "a", Far: "b", Survive: space.Zone, Shards: 6}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		h := homeScene{s}
		h.requireShape("aab")
		s.runFor(5 * time.Second)
		h.use("a")
		script(h)
	})
}

// use writes and reads an object of the space, at a server of that place.
func (s homeScene) use(place string) {
	s.doTo(s.objects[1], s.where(place)[0].id, opWrite)
	s.doTo(s.objects[1], s.where(place)[0].id, opRead)
}

// requireShape requires each of the space's shards to be in these regions, on servers that are awake.
func (s homeScene) requireShape(want string) {
	for i, chain := range s.chains[s.mix.Shards:] {
		asleep := func(m *machine) bool { return chain.installed.Has(m.id) && (m.proc == nil || m.proc.paused()) }
		if got := s.regionsOf(chain.installed); got != want || slices.ContainsFunc(s.machines, asleep) {
			s.failf("the space's shard %d is on %v, in %s, and should be awake in %s", i, short(chain.installed.Members), got, want)
		}
	}
}

// keepShape lets time pass, and requires the shape all the while.
func (s homeScene) keepShape(want string, d time.Duration) {
	for end := s.now + d; s.now < end; s.runFor(max(20*ms, s.grain)) {
		s.requireShape(want)
	}
}

func (s homeScene) silence(place string, d time.Duration) {
	for _, m := range s.where(place) {
		m.proc.pause(d)
	}
}

func TestHomesStandInAtHomeForALostZone(t *testing.T) {
	playAtHome(t, func(s homeScene) {
		s.silence("a0", time.Hour)
		s.runFor(1500 * ms)
		s.keepShape("aab", 10*time.Second)
		s.use("a1")
	})
}

func TestHomesPreferANewcomerToAStandInAbroad(t *testing.T) {
	playAtHome(t, func(s homeScene) {
		s.swapOut(s.where("a0")[0])
		s.silence("a1", time.Hour)
		s.runFor(1500 * ms)
		s.requireShape("aab")
	})
}

func TestHomesStayLocalThroughADrain(t *testing.T) {
	playAtHome(t, func(s homeScene) {
		leaver := s.where("a")[0]
		s.swap(leaver.proc)
		s.keepShape("aab", 20*time.Second)
		s.require(leaver.gone, "the drain has not ended")
	})
}

func TestHomesWithNoSpareServerBorrowOne(t *testing.T) {
	playAtHome(t, func(s homeScene) {
		for _, m := range s.where("a")[1:] {
			s.remove(m, "dies")
			s.runFor(20 * time.Second)
		}
		s.requireShape("abc")
		s.require(s.machines[0].proc.node.Status().Health().Spaces[1].Away == 6, "the health doesn't say that calls cross regions")
		s.addServer("a")
		s.runFor(10 * time.Second)
		s.requireShape("aab")
		s.use("a")
	})
}

func TestHomesReplaceADarkFarRegionAndReturnToIt(t *testing.T) {
	playAtHome(t, func(s homeScene) {
		spread := s.installed().Number
		s.silence("b", time.Minute)
		s.runFor(2 * time.Second)
		s.keepShape("aac", 50*time.Second)
		s.require(s.installed().Number == spread, "a shard with no home has not waited for the region")
		s.use("a")
		s.runFor(time.Minute)
		s.requireShape("aab")
		s.use("b")
	})
}

func TestHomesThatAreCutOffServeAndMoveNothing(t *testing.T) {
	playAtHome(t, func(s homeScene) {
		const long = timing.DarkRegion + time.Minute
		s.cutOff("a", long)
		visit := s.call(s.where("b")[0].proc, opRead, s.objects[1], time.Second, nil)
		s.keepShape("aab", 10*time.Second)
		s.require(visit.ended && visit.status == register.Unavailable, "a visitor was not refused")
		s.use("a")
		s.do(s.where("b")[0].id, opWrite)
		inside, outside := s.where("a")[0].proc.node.Status().Health().Spaces[1], s.where("b")[0].proc.node.Status().Health().Spaces[1]
		s.require(!inside.HomeDark && inside.NoFarCopy == 6 && outside.HomeDark && outside.Lost == 6, "the health is wrong")
		s.require(s.marks[string(reconfig.Warming)]+s.standIns() == 0, "something was copied")
		s.grain = 100 * ms
		s.keepShape("aab", long+10*time.Second)
		s.use("c")
	})
}

func TestHomesMove(t *testing.T) {
	playAtHome(t, func(s homeScene) {
		s.moveSpace(s.where("b")[0].proc, s.mix.Spaces[0], "c")
		for end := s.now + 10*time.Second; s.now < end; {
			s.use(s.anyRegion())
		}
		s.requireShape("bcc")
		h := s.machines[0].proc.node.Status().Health()
		s.require(h.Settled() && len(h.RegionExposed)+len(h.ZoneExposed)+h.Spaces[1].Away == 0, "the health is wrong")
	})
}
