package faults

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// An operator interrupts a change that waits for a silent server, and asks another server for the opposite.
func TestAnInterruptedChangeOfCopiesUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 6, Shards: 8})
	first, second, silent := c.Servers()[0], c.Servers()[1], c.Servers()[2]

	// Only the first server can't hear it, so nobody gives it up.
	var others []string
	for _, s := range c.Servers()[1:] {
		others = append(others, s.ID())
	}
	must(t, silent.SetFaults(bounded(t), cluster.Faults{Isolated: true, Except: others}))
	interrupted := c.pinned(first)
	time.AfterFunc(time.Second, func() { interrupted.Close() })
	t.Log("the interrupted change:", interrupted.SetReplicas(bounded(t), 3))

	must(t, c.pinned(second).SetReplicas(bounded(t), 5))
	time.Sleep(time.Second) // for the hang-up to be acted on, which the stalled answer could otherwise overtake
	must(t, cluster.Heal(t.Context(), silent))
	time.Sleep(2 * time.Second) // for the first server to be answered
	c.awaitCopies(5)
}
