package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
)

// doubledUp names a shard with two copies on one host, though there are enough hosts. There is one region.
func (w *world) doubledUp() string {
	hosts := map[placement.Machine]bool{}
	for _, m := range w.machines {
		hosts[w.hostOf(m.id)] = true
	}
	for s, chain := range w.chains {
		used := map[placement.Machine]bool{}
		for _, id := range chain.installed.Members {
			used[w.hostOf(id)] = true
		}
		if len(used) < min(len(hosts), len(chain.installed.Members)) {
			return fmt.Sprintf("shard %d is on %v, which share a host", s, short(chain.installed.Members))
		}
	}
	return ""
}

func TestHostsAreLostOneAfterAnotherWithAllTheirServers(t *testing.T) {
	m := withHeartbeats(15, 1)
	m.PerHost, m.Shards = 3, 32
	playWith(t, m, func(s scene) {
		for range 2 {
			s.require(s.doubledUp() == "", s.doubledUp())
			s.do(s.machines[0].id, opWrite)
			for range m.PerHost {
				s.remove(s.machines[0], "stops with its host")
			}
			s.do(s.machines[0].id, opRead)
			s.runFor(20 * time.Second)
		}
		h := s.machines[0].proc.node.Status().Health()
		s.require(s.doubledUp() == "" && h.Settled() && len(h.MachineExposed) == 0, "the shards have not come to rest on three hosts")
	})
}

func TestHostsAreKeptApartAfterAStorm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*listSeeds) {
		w := newWorld(seed, nil)
		err := w.try(func() {
			w.mix = drawMix(w.dice)
			w.mix.Regions, w.mix.PerHost, w.mix.RivalInits, w.mix.SplitInits = 1, oneOf(w.dice, 2, 3), false, false
			w.createCounters()
			w.bootstrap()
			w.storm()
			w.healMajorities()
			w.healAll()
			w.await(handoverLimit, w.doubledUp)
			w.checkHistory()
		})
		if err != nil {
			t.Errorf("seed %d: %.600v", seed, err)
		}
	}
}
