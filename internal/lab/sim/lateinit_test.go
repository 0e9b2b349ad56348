package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// An operator runs init minutes after starting the servers, and may have restarted some to correct their flags.
func TestWhatCameBeforeInitCostsNoFounderASeat(t *testing.T) {
	for name, before := range map[string]func(*world, *machine){
		"a wait": func(w *world, _ *machine) { w.runFor(time.Minute) },
		"restarts": func(w *world, m *machine) {
			for range 4 {
				w.runFor(timing.Gossip)
				w.stop(m)
				w.runFor(time.Second)
				w.start(m)
			}
			w.runFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, nil)
			w.mix = withWard(9, 3)
			if err := w.try(func() {
				w.createObjects()
				w.startFounders()
				w.gossip()
				late := w.machines[0]
				before(w, late)
				w.initWithLateNewsOf(late)
				w.runFor(time.Minute)
				if warmed, stoodIn := w.marks[string(reconfig.Warming)], w.marks[string(reconfig.StandingIn)]; warmed+stoodIn > 0 {
					w.failf("%d copies were begun, and %d stand-ins seated", warmed, stoodIn)
				}
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// initWithLateNewsOf starts the cluster. For a while, gossip tells the others that one founder is still waiting.
func (w *world) initWithLateNewsOf(late *machine) {
	w.init()
	w.stepUntil(func() bool { return w.othersKnowClusterConfig(nil) })
	for _, p := range w.running() {
		if p.machine == late {
			continue
		}
		members := slices.Clone(p.members)
		for i, m := range members {
			if m.ID != late.id {
				members[i].State = placement.Live
			}
		}
		p.liedUntil = w.now + timing.Gossip
		p.tell(members)
	}
}
