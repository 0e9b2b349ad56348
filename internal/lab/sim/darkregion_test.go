package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// disturbances are what may happen to a server in the regions that are left.
var disturbances = []struct {
	name    string
	disturb func(scene, *machine)
}{
	{"replaced", scene.swapOut},
	{"restarted", func(s scene, m *machine) { s.crash(m, time.Second) }},
	{"paused", func(_ scene, m *machine) { m.proc.pause(5 * time.Second) }},
}

// darkScene is a cluster of nine servers, whose region c has gone for good.
type darkScene struct {
	scene
	dark  quorum.Set
	since time.Duration
}

func playInTheDark(t *testing.T, copies int, script func(darkScene)) {
	t.Helper()
	m := plain
	m.Replicas, m.Servers, m.Regions, m.Shards = copies, 9, 3, 8
	playWith(t, m, func(s scene) {
		s.do(1, opWrite)
		s.grain = 100 * ms
		d := darkScene{scene: s, since: s.now}
		for _, m := range s.machines {
			if m.region == "c" {
				d.dark.Add(m.id)
				s.remove(m, "goes dark")
			}
		}
		script(d)
	})
}

// runUntil runs until the region has been dark for so long.
func (s darkScene) runUntil(darkFor time.Duration) { s.runFor(s.since + darkFor - s.now) }

// disturbInTurn disturbs a server every two minutes, and so each of the six every twelve.
func (s darkScene) disturbInTurn(until time.Duration, disturb func(scene, *machine)) {
	const gap = 2 * time.Minute
	for turn, at := 0, gap; at < until; turn, at = turn+1, at+gap {
		s.runUntil(at)
		next := s.machines[turn%len(s.machines)]
		if len(s.disks) > s.mix.Servers+1 {
			next = s.machines[0] // they are being replaced, and this is the oldest
		}
		disturb(s.scene, next)
	}
	s.runUntil(until)
}

// short counts the shards that still have a seat in the dark region.
func (s darkScene) short() (shards int) {
	for _, chain := range s.chains {
		if slices.ContainsFunc(chain.installed.Members, s.dark.Has) {
			shards++
		}
	}
	return shards
}

func TestADarkRegionIsCopiedOnTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates half an hour")
	}
	for _, copies := range []int{3, 5} {
		playInTheDark(t, copies, func(s darkScene) {
			s.runUntil(timing.DarkRegion - time.Second)
			s.require(s.short() == s.mix.Shards, "copies were made early")
			s.runUntil(timing.DarkRegion + time.Minute)
			s.require(s.short() == 0, "copies are missing")
		})
	}
}

// A server's own count of the wait starts again if it is new, restarts or stalls.
func TestADarkRegionIsCopiedThoughOtherServersAreDisturbed(t *testing.T) {
	const until = 2 * timing.DarkRegion
	for _, d := range disturbances {
		for _, copies := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s, %d copies", d.name, copies), func(t *testing.T) {
				t.Parallel()
				playInTheDark(t, copies, func(s darkScene) {
					s.disturbInTurn(until, d.disturb)
					if n := s.short(); n > 0 {
						t.Errorf("%s: after %v, %d of %d shards are short of a copy", t.Name(), until, n, s.mix.Shards)
					}
					s.runUntil(until + timing.DarkRegion + time.Minute)
					s.require(s.short() == 0, "copies are missing although the servers were left alone")
					s.do(s.machines[0].id, opRead)
				})
			})
		}
	}
}

// There may be nobody left who saw the region go.
func TestADarkRegionIsCopiedOnTimeUnderChurn(t *testing.T) {
	for _, d := range disturbances {
		for _, powerCut := range []bool{false, true} {
			t.Run(fmt.Sprint(d.name, ", power cut: ", powerCut), func(t *testing.T) {
				t.Parallel()
				playInTheDark(t, 3, func(s darkScene) {
					for _, m := range s.machines {
						if powerCut {
							s.crash(m, time.Second)
						}
					}
					s.disturbInTurn(timing.DarkRegion-time.Second, d.disturb)
					s.require(s.short() == s.mix.Shards, "copies were made early")
					s.runUntil(timing.DarkRegion + time.Minute)
					s.require(s.short() == 0, "copies are missing")
				})
			})
		}
	}
}

// One server sleeps while the region comes back and goes again. Its report of the first outage must hurry nobody, not even a newcomer.
func TestAnEarlierOutageDoesNotShortenTheWait(t *testing.T) {
	m := plain
	m.Servers, m.Regions, m.Shards = 9, 3, 8
	playWith(t, m, func(s scene) {
		s.grain = 100 * ms
		d := darkScene{scene: s}
		inC := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.region != "c" })
		goDark := func() {
			for _, m := range inC {
				d.dark.Add(m.id)
				s.stop(m)
			}
		}
		goDark()
		s.runFor(timing.DarkRegion - 3*time.Minute)
		s.machines[0].proc.pause(4 * time.Minute) // until the first outage would have lasted long enough
		for _, m := range inC {
			s.start(m)
		}
		s.runFor(time.Minute)
		goDark()
		d.since = s.now
		s.addServer("a")
		d.runUntil(timing.DarkRegion - time.Second)
		s.require(d.short() == s.mix.Shards, "copies were made early")
	})
}

func TestADarkRegionIsCopiedOnTimeAfterAPowerCut(t *testing.T) {
	playInTheDark(t, 3, func(s darkScene) {
		s.runUntil(timing.DarkRegion * 2 / 3)
		s.cutPower(nil)
		s.runUntil(timing.DarkRegion - time.Second)
		s.require(s.short() == s.mix.Shards, "copies were made early")
		s.runUntil(timing.DarkRegion + time.Minute)
		s.require(s.short() == 0, "copies are missing")
	})
}
