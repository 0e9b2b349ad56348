package turns

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

func (w *world) found() {
	for range w.Servers {
		w.addMachine()
	}
	w.gossip()
	w.runFor(200 * ms)
	first := w.machines[0].server
	first.event(func() {
		first.node.Operator().Init(w.Replicas, w.Shards, "", time.Minute, func(err error) {
			if err != nil {
				w.failf("init: %w", err)
			}
		})
	})
	if w.await("the cluster to start", w.allReady); w.Space {
		w.createSpace()
	}
}

func (w *world) running() (servers []*server) {
	for _, m := range w.machines {
		if m.server != nil {
			servers = append(servers, m.server)
		}
	}
	return servers
}

func (w *world) allReady() bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.gone && (m.server == nil || !m.server.node.Status().Ready()) })
}

// storm has clients work through faults. It loses no disk that a shard still needs.
func (w *world) storm(length time.Duration) {
	w.stormy = true
	if w.startClients(); w.Transactions {
		w.trade()
	}
	for end := w.now + length; w.now < end; {
		if w.runFor(w.upTo(2 * w.FaultGap)); len(w.running()) > 0 {
			w.strike(oneOf(w, w.running()...))
		}
	}
	w.stormy = false
}

func (w *world) strike(s *server) {
	fault := oneOf(w, "crash", "crash", "power cut", "stop", "pause", "cut", "cut", "replace", "replace")
	w.mark(fault)
	w.logf("%v: %s", s, fault)
	switch fault {
	case "crash":
		s.crash()
	case "power cut":
		for _, s := range w.running() {
			s.crash()
		}
	case "stop":
		s.stop()
	case "pause":
		s.pausedUntil = w.now + w.spell(3*time.Second)
	case "cut":
		s.cutUntil = w.now + w.spell(3*time.Second)
	case "replace":
		if !s.draining {
			s.draining = true
			s.event(s.node.Operator().Drain)
			w.addMachine()
		}
	}
}

func (w *world) heal() {
	w.await("every server to be ready", w.allReady)
	w.await("every drain to end", func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.draining && !m.gone })
	})
	w.await("every call to end", func() bool { return len(w.open) == 0 })
	w.runFor(api.DefaultTimeout) // for the ledger's calls
}
