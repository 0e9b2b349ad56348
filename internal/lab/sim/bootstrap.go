package sim

import (
	"slices"
	"time"
)

// bootstrap starts the servers, and runs init until any disk says that the cluster
// has started. The storm doesn't wait for init to end.
func (w *world) bootstrap() {
	w.createObjects()
	w.startFounders()
	if w.mix.SplitInits {
		for _, p := range w.running() {
			p.unaware = oneOf(w.dice, w.machines...).id
		}
	}
	w.gossip()
	if w.mix.RivalInits || w.mix.SplitInits {
		w.rivalInits()
	}
	w.initUntilStarted()
	for _, p := range w.running() {
		p.unaware = 0
	}
}

func (w *world) startFounders() {
	for i := range w.mix.Servers {
		w.addServer(regionName(i % w.mix.Regions))
	}
}

func (w *world) initUntilStarted() {
	w.await(bootstrapLimit, func() string {
		if w.othersKnowClusterConfig(nil) {
			return ""
		}
		w.init()
		return "no init has succeeded"
	})
}

func (w *world) init() { w.atOneOf(w.running(), w.initAt) }

func (w *world) initAt(p *process) {
	w.logf(p.machine, "init")
	p.run(func() {
		p.node.Operator().Init(w.mix.Replicas, w.mix.Shards, w.mix.List, 3*time.Second, func(err error) {
			w.logf(p.machine, "init ends: %v", err)
			w.bootstrapped = w.bootstrapped || err == nil && !p.dead
		})
	})
}

// rivalInits races inits and crashes.
func (w *world) rivalInits() {
	w.stormy = true
	for range 4 {
		w.init()
		w.runFor(w.spell(6 * w.mix.Latency))
		if w.chance(300) {
			w.crash(oneOf(w.dice, w.machines...), w.spell(w.mix.Latency))
		}
	}
	w.runFor(w.upTo(10 * w.mix.Latency))
	w.stormy = false
}

// finishBootstrap is the operator who runs init again because it never reported
// success, and the storm has taken every disk that knew of the start.
func (w *world) finishBootstrap() {
	if w.bootstrapped || w.othersKnowClusterConfig(nil) {
		return
	}
	w.mark("init run again after the storm")
	for _, m := range w.machines {
		if m.stale != nil || m.disk.lost {
			w.replace(m, "is one of two twins")
		} else {
			w.heal(m)
		}
	}
	w.initUntilStarted()
}

// othersKnowClusterConfig reports whether any server but m can tell the rest that the
// cluster has started. That is promised only once an init has reported success.
func (w *world) othersKnowClusterConfig(m *machine) bool {
	return slices.ContainsFunc(w.machines, func(x *machine) bool {
		return x != m && !x.keptDown && !x.disk.lost && x.stale == nil && x.disk.clusterConfig.Started
	})
}
