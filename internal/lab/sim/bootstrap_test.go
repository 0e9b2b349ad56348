package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

var bootstraps = flag.Int("bootstraps", 1000, "how many seeds TestBootstrapUnderFaults runs")

// beforeInit is five servers that are waiting. Servers 1 to 3 would have the only shard.
func beforeInit(t *testing.T, script func(*world)) {
	t.Helper()
	w := newWorld(1, nil)
	w.mix = mix{Replicas: 3, Servers: 5, Regions: 1, Shards: 1, Objects: 1, CopyRate: 1 << 20, Limits: limits.Default}
	if err := w.try(func() {
		w.createObjects()
		w.startFounders()
		w.gossip()
		script(w)
		w.await(bootstrapLimit, w.unready)
		w.callEverywhere(opWrite, opRead)
	}); err != nil {
		t.Fatal(err)
	}
}

func (w *world) unready() string {
	for _, m := range w.machines {
		if m.proc == nil || !m.proc.node.Status().Ready() {
			return fmt.Sprintf("%v is not ready", m)
		}
	}
	return ""
}

func (w *world) stepUntil(reached func() bool) {
	for end := w.now + bootstrapLimit; !reached(); w.runFor(ms / 2) {
		if w.now > end {
			w.failf("the script's moment never came")
		}
	}
}

func TestAServerLeftOutOfTheBootstrapJoinsLater(t *testing.T) {
	beforeInit(t, func(w *world) {
		first := w.machines[0]
		w.initAt(first.proc)
		w.stepUntil(func() bool { return first.disk.clusterConfig.ID != 0 })
		for _, m := range w.machines {
			w.stop(m) // so nobody else gets that cluster config
		}
		w.runFor(time.Second)
		for _, m := range w.machines[1:] {
			w.start(m)
		}
		w.initUntilStarted()
		w.start(first)
	})
}

func TestInitCanBeRunAgainWithoutAFounder(t *testing.T) {
	beforeInit(t, func(w *world) {
		first := w.machines[0]
		w.initAt(first.proc)
		w.stepUntil(func() bool { return first.disk.clusterConfig.Started })
		w.remove(first, "dies")
		w.cutPower(nil)
		w.runFor(2 * time.Second)
		if w.othersKnowClusterConfig(nil) {
			w.failf("the news of the start was meant to be lost")
		}
		w.initUntilStarted()
	})
}

func TestASuccessfulInitOutlivesItsServer(t *testing.T) {
	beforeInit(t, func(w *world) {
		first := w.machines[0]
		w.initAt(first.proc)
		w.stepUntil(func() bool { return w.bootstrapped })
		w.remove(first, "dies")
		w.cutPower(nil)
	})
}

// TestBootstrapUnderFaults is the first phase alone, with far more faults than a seed has time for.
func TestBootstrapUnderFaults(t *testing.T) {
	for seed := range uint64(*bootstraps) {
		if w := newWorld(seed, nil); w.try(w.troubledBootstrap) != nil {
			w = newWorld(seed, t.Output())
			t.Fatalf("seed %d: %v", seed, w.try(w.troubledBootstrap))
		}
	}
}

// troubledBootstrap keeps to the conditions of bootstrap: any two inits see some
// server in common, and no shard loses a majority for good.
func (w *world) troubledBootstrap() {
	w.mix = drawMix(w.dice)
	w.mix.liftLimits()
	w.mix.TargetedFault, w.mix.SplitInstall, w.mix.MissedWrite = 0, 0, 0
	w.createObjects()
	w.startFounders()
	w.gossip()
	w.stormy = true
	deaths := w.IntN(w.mix.Replicas/2 + 1)
	for range 40 {
		w.runFor(w.spell(8 * w.mix.Latency))
		procs := w.running()
		if len(procs) == 0 {
			continue
		}
		switch p := oneOf(w.dice, procs...); w.IntN(12) {
		case 0, 1, 2:
			w.crash(p.machine, w.spell(10*w.mix.Latency))
		case 3:
			oneOf(w.dice, w.cutPower, w.partition, w.cutOneWay, w.isolateOneWay)(p)
		case 4:
			p.unaware = oneOf(w.dice, w.machines...).id
		case 5:
			if deaths > 0 && w.canLose(p.id) {
				deaths--
				w.remove(p.machine, "dies")
			}
		default:
			if 2*len(p.members) > w.mix.Servers {
				w.initAt(p)
			}
		}
	}
	w.stormy = false
	for _, m := range w.machines {
		w.heal(m)
		m.proc.unaware = 0
	}
	for len(w.machines) < w.mix.Replicas {
		w.addServer(w.anyRegion())
	}
	if !w.bootstrapped {
		w.initUntilStarted()
	}
	w.await(bootstrapLimit, w.unready)
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.proc.node.Status().Cluster() != w.clusterConfig.ID }) {
		w.failf("not every server is in cluster %v", quorum.ServerID(w.clusterConfig.ID))
	}
	w.callEverywhere(opWrite, opRead)
}
