package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A new server reaches its own region and no other, as with a wrong firewall rule or route. Every
// other link works, and its region has a second, healthy, empty server. A drain there must finish.
func TestAHalfCutNewcomerStopsNoDrain(t *testing.T) {
	if !*full {
		t.Skip("needs -full; the simulator has a quick test of the same rule")
	}
	c := start(t, cluster.Options{Shards: 32, RTT: nearRegions})
	leaver, observer := c.in("a")[0], c.in("b")[0]
	db := dial(t, c.Target())
	for i := range 100 {
		_, err := db.Put(bounded(t), fmt.Sprint("k", i), []byte("v"))
		must(t, err)
	}
	healthy := c.add("a")
	c.settle()
	halfCut := c.add("a")
	must(t, halfCut.SetFaults(bounded(t), cluster.Faults{Isolated: true, Except: []string{leaver.ID(), healthy.ID()}}))
	time.Sleep(10 * time.Second)

	leaver.ExpectExit()
	must(t, c.pinned(leaver).Drain(bounded(t), leaver.Address))
	describe := func() (text string) {
		st, err := observer.Status(bounded(t))
		must(t, err)
		for _, row := range st.Servers {
			name := row.ID
			for _, s := range c.Servers() {
				if s.Address == row.Address {
					name = s.Name
				}
			}
			text += fmt.Sprintf(" %s(%s, %d shards)", name, row.State, row.Shards)
		}
		return fmt.Sprintf("%s; moving %d, lost %d", text, st.Moving, len(st.Lost))
	}
	began := time.Now()
	for leaver.Running() && time.Since(began) < 60*time.Second {
		time.Sleep(100 * time.Millisecond)
	}
	if !leaver.Running() {
		t.Logf("drained in %v", time.Since(began).Round(time.Second))
		return
	}
	stuck := describe()
	must(t, halfCut.Remove())
	removed := time.Now()
	c.awaitExit(leaver)
	t.Errorf("after 60 s %s has not drained, though the healthy %s could take all its shards:%s\nit drained %v after %s was killed",
		leaver.Name, healthy.Name, stuck, time.Since(removed).Round(time.Second), halfCut.Name)
}
