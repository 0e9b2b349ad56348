package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
)

// Adding a server is the runbook's remedy for a sick one that is alone in its region.
func TestNewcomerJoinsBesideASickServer(t *testing.T) {
	playWard(t, withWard(3, 3), func(w *ward) {
		m := w.in("b")[0]
		w.infect(m, dropsLarge)
		w.drops[m.id] = func(k *packet) bool { _, config := k.Body.(*node.Bootstrap); return config || isLarge(k) }
		w.runFor(15 * time.Second)
		w.addServer("b")
		w.lay()
		newcomer := w.in("b")[1]
		w.ill[newcomer.id] = &illness{} // it gets no clients until it is ready
		w.awaitDone(5*time.Second, "the newcomer's start", newcomer.proc.node.Status().Ready)
		w.cure(newcomer)
		w.awaitEviction(m)
		w.requireNoFailedCall()
	})
}
