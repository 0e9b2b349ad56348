package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

var listSeeds = flag.Int("list-seeds", 60, "how many seeds TestListsAreFollowedAfterAStorm runs")

func (w *world) anyList() space.Regions {
	var names []string
	for _, i := range w.Perm(w.mix.Regions)[:oneOf(w.dice, 1, 2, 3, 3, 3)] {
		names = append(names, regionName(i))
	}
	return space.RegionsOf(names...)
}

func (w *world) setRegions(p *process, name string, list space.Regions, done func(error)) {
	p.run(func() {
		w.logf(p.machine, "is asked to move %q to %v", name, list)
		p.node.Operator().SetRegions(name, list, callLimit, done)
	})
}

// offItsList names a list on which two servers differ, or a listed region that lacks a copy which it could have.
func (w *world) offItsList() string {
	servers := w.readyServers()
	for _, p := range servers {
		if !slices.Equal(p.node.Status().Spaces().All(), servers[0].node.Status().Spaces().All()) {
			return fmt.Sprintf("%v and %v know different lists", p, servers[0])
		}
	}
	for s, chain := range w.chains {
		sp, in := servers[0].node.Status().Spaces().OfShard(s), w.regionsOf(chain.installed)
		list := sp.Regions.Names()
		for _, name := range list {
			if strings.Count(in, name) < min(len(w.where(name)), len(in)/len(list)) {
				return fmt.Sprintf("shard %d, which lists %v, is in %s", s, sp.Regions, in)
			}
		}
	}
	return ""
}

func TestListsAreFollowedAfterAStorm(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for seed := range uint64(*listSeeds) {
		w := newWorld(seed, nil)
		w.marks = marks
		if err := w.try(w.stormInListedRegions); err != nil {
			t.Errorf("seed %d: %.600v", seed, err)
		}
	}
	for _, mark := range []string{"a list is changed", "the default space's list is changed", "a region is cut off"} {
		if marks[mark] == 0 {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

// stormInListedRegions is a usual run in four to six regions, in which those are also cut off, and lists are changed.
func (w *world) stormInListedRegions() {
	w.mix = drawMix(w.dice)
	w.mix.Regions, w.mix.Zones = oneOf(w.dice, 4, 5, 6), oneOf(w.dice, 0, 0, 2)
	w.mix.Servers = max(w.mix.Servers, w.mix.Regions*oneOf(w.dice, 1, 2))
	w.mix.Shards, w.mix.Objects, w.mix.RivalInits, w.mix.SplitInits = 1, 1, false, false
	w.mix.List, w.mix.Spaces = w.anyList(), []space.Space{{Name: "plaza", Regions: w.anyList(), Shards: oneOf(w.dice, 1, 2)}}
	w.createCounters()
	w.bootstrap()
	w.runFor(5 * time.Second)
	w.createSpaces()
	w.repeat(time.Second, func(p *process) {
		switch w.IntN(3) {
		case 0:
			w.setRegions(p, "plaza", w.anyList(), func(err error) { w.markIf(err == nil, "a list is changed") })
		case 1:
			w.setRegions(p, "", w.anyList(), func(err error) { w.markIf(err == nil, "the default space's list is changed") })
		default:
			w.mark("a region is cut off")
			w.cutOff(p.region, w.spell(3*time.Second))
		}
	})
	w.storm()
	w.healMajorities()
	w.healAll()
	w.await(handoverLimit, w.offItsList)
	w.checkHistory()
	w.checkCounters()
}

// playInListedRegions has six regions of three servers. The default space and one other list a, b and c.
func playInListedRegions(t *testing.T, copies int, script func(scene)) {
	t.Helper()
	m := withHeartbeats(18, 6)
	m.Replicas, m.Shards, m.List, m.Spaces = copies, 4, "a,b,c", []space.Space{{Name: "plaza", Regions: "a,b,c", Shards: 4}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		s.requireSpreadOver("abc")
		s.runFor(5 * time.Second)
		script(s)
	})
}

// requireSpreadOver requires every shard to be in these regions alone, and able to lose any one.
func (s scene) requireSpreadOver(regions string) {
	for shard, chain := range s.chains {
		in := s.regionsOf(chain.installed)
		for _, r := range in {
			if !strings.ContainsRune(regions, r) || strings.Count(in, string(r)) > len(in)/2 {
				s.failf("shard %d is in %s, and should be spread over %s", shard, in, regions)
			}
		}
	}
}

func (s scene) useBothSpacesFrom(regions string) {
	for _, r := range regions {
		for _, o := range s.objects[:2] {
			s.doTo(o, s.where(string(r))[0].id, opWrite)
			s.doTo(o, s.where(string(r))[1].id, opRead)
		}
	}
}

func TestListsLoseTwoRegionsInTurnWithNoOperator(t *testing.T) {
	for _, copies := range []int{3, 5} {
		playInListedRegions(t, copies, func(s scene) {
			for _, step := range []struct{ lost, left string }{{"a", "bcdef"}, {"b", "cdef"}} {
				for _, m := range s.where(step.lost) {
					s.remove(m, "is destroyed with its region")
				}
				s.useBothSpacesFrom(step.left)
				s.grain = 100 * ms
				s.runFor(timing.Partition + 20*time.Second)
				s.grain = ms
				s.requireSpreadOver(step.left)
				h := s.machines[0].proc.node.Status().Health()
				s.require(h.Settled() && len(h.RegionExposed) == 0, "the health is wrong")
			}
			s.useBothSpacesFrom("cf")
		})
	}
}

func TestListsWaitForTheLastOlderPlanner(t *testing.T) {
	playInListedRegions(t, 3, func(s scene) {
		older := s.where("f")[0]
		older.olderPlanner = true
		s.runFor(time.Second)
		for _, name := range []string{"", "plaza"} {
			s.setRegions(s.machines[0].proc, name, "c,d,e", func(err error) { s.require(err == nil, "the list was not changed") })
		}
		s.runFor(20 * time.Second)
		s.requireSpreadOver("abc")
		older.olderPlanner = false
		s.runFor(20 * time.Second)
		s.requireSpreadOver("cde")
		s.useBothSpacesFrom("ad")
	})
}

func TestListsOutliveAChangeOfCopiesAndADiskThatMissedThem(t *testing.T) {
	playInListedRegions(t, 3, func(s scene) {
		away, changer := s.where("f")[0], s.where("e")[0].proc
		s.crash(away, 10*time.Second)
		s.runFor(time.Second)
		for _, name := range []string{"", "plaza"} {
			s.setRegions(s.machines[0].proc, name, "d,e,f", func(err error) { s.require(err == nil, "the list was not changed") })
		}
		changer.run(func() {
			changer.node.Operator().SetReplicas(5, callLimit, func(err error) { s.require(err == nil, "the copies were not changed") })
		})
		s.runFor(time.Minute)
		s.requireSpreadOver("def")
		s.require(s.offItsList() == "" && len(s.installed().Members) == 5, "a change has been lost")
		held := away.disk.clusterConfig.Replication
		s.require(held.Replicas == 5 && held.Regions == "d,e,f", "the server that was away has not saved both")
	})
}
