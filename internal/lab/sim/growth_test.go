package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// TestNothingGrows replaces hundreds of servers under a steady load that keeps making and deleting
// names. Every table of every server, in memory or on disk, must level off far below its cap.
func TestNothingGrows(t *testing.T) {
	drain := func(s scene, m *machine) { s.swapOut(m) }
	kill := func(s scene, m *machine) {
		s.replace(m, "dies")
		s.await(settleLimit, func() string {
			if !s.canLose() || slices.ContainsFunc(s.chains, func(t *truth) bool { return t.installed.Has(m.id) || len(t.installed.StandIns) > 0 }) {
				return m.String() + " has not been replaced"
			}
			return ""
		})
	}
	for name, replace := range map[string]func(scene, *machine){"drains": drain, "deaths": kill} {
		m := plain
		m.Servers, m.Shards, m.Silence, m.Limits.Deaths = 5, 2, 900*ms, 16
		t.Run(name, func(t *testing.T) { t.Parallel(); playWith(t, m, func(s scene) { s.requireLevel(replace) }) })
		small := m
		small.Limits.GCBatch, small.Limits.ListingPage, small.Limits.Sweep, small.Limits.OutcomePage = 4, 1, 1, 2
		t.Run(name+" with tiny limits", func(t *testing.T) { t.Parallel(); playWith(t, small, func(s scene) { s.requireLevel(replace) }) })
	}
}

func (s scene) requireLevel(replace func(scene, *machine)) {
	const (
		// era outlasts the longest that a server remembers anything, which is another that has gone.
		era = 12 * time.Minute
		// most is several times what one table could hold if it had every request of two minutes.
		most = 4000
	)
	s.grain = 10 * ms
	var samples [3][]map[string]int // by era: each table's size on the server that has the most
	began := s.now
	s.every(2*time.Second, func(round int) {
		s.atOneOf(s.readyServers(), func(p *process) { s.makeAndDelete(p, round) })
		largest := map[string]int{}
		for _, p := range s.running() {
			f := footprintOf(p.node)
			sizes := map[string]int{"callbacks": f.callbacks, "objects on disk": len(p.disk.others), "ledger on disk": len(p.disk.ledger)}
			for table, items := range f.items {
				sizes[table.String()] = items
			}
			for table, size := range sizes {
				if largest[table] = max(largest[table], size); size > most {
					s.failf("%v has %d in %s, after %d replacements", p, size, table, len(s.disks)-1-s.mix.Servers)
				}
			}
		}
		i := min(int((s.now-began)/era), len(samples)-1)
		samples[i] = append(samples[i], largest)
	})
	// Replacements come in rushes, as in a rollout. Tombstone GC needs the calm between them.
	for s.now < began+era*time.Duration(len(samples)) {
		calm := s.now + 3*time.Minute
		for rush := s.now + time.Minute; s.now < rush; s.runFor(time.Second) {
			replace(s, s.machines[1+s.IntN(2)]) // the first stays, so that a slow leak has time to show
		}
		s.runFor(max(0, calm-s.now))
	}
	// Steady growth would make the third era's mean 1.7 times the second's.
	var means [len(samples)]map[string]float64
	for i, era := range samples {
		means[i] = map[string]float64{}
		for _, sample := range era {
			for table, size := range sample {
				means[i][table] += float64(size) / float64(len(era))
			}
		}
	}
	for _, table := range slices.Sorted(maps.Keys(means[2])) {
		if means[2][table] > means[1][table]*4/3+10 {
			s.failf("%s keeps growing: %.0f, %.0f, %.0f", table, means[0][table], means[1][table], means[2][table])
		}
	}
}

func (s scene) every(gap time.Duration, f func(round int)) {
	var tick func(int)
	tick = func(round int) {
		f(round)
		s.after(gap, func() { tick(round + 1) })
	}
	tick(0)
}

// makeAndDelete leaves nothing that a client could see for long, but for one counter.
func (s scene) makeAndDelete(p *process, round int) {
	do := func(req node.Request) {
		req.Timeout = 5 * time.Second
		p.run(func() { p.do(req, func(node.Reply) {}) })
	}
	name, value := fmt.Sprint("n", round), counterValue(1)
	switch round % 4 {
	case 0:
		do(node.Request{Op: node.Update, Name: name, Update: &update.Update{Action: update.Put, Value: value, TTL: time.Second}})
	case 1:
		do(node.Request{Op: node.Write, Name: name, Value: value})
	default: // twice, in case the first meets a server that dies
		do(node.Request{Op: node.Write, Name: fmt.Sprint("n", round-round%4+1), Value: register.Value{Deleted: true}})
	}
	do(node.Request{Op: node.Write, Name: "n", Value: value})
	do(node.Request{Op: node.Update, Name: "n+", Update: &update.Update{Action: update.Add, Delta: 1}})
}
