package node

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestAThirdOfARegionMayBeWithoutClients(t *testing.T) {
	// Each letter is a server of the region: well, sick, strained, leaving or of an earlier release. The first asks.
	for region, want := range map[string]bool{"ww": false, "www": true, "wwL": false, "wwO": false, "Swww": true, "wwwwS": false, "wwwwT": false, "wwwwwT": true} {
		n := New(Config{ID: 1, Region: "a", Boot: 7}, &healthyPeers{})
		var running []Member
		for i, state := range region {
			m := Member{ID: quorum.ServerID(i + 1), Region: "a", State: placement.Live, OlderPlanner: state == 'O'}
			if m.Sickness = map[rune]health.Sickness{'S': {Cause: health.SlowCPU}, 'T': {Strained: true}}[state]; state == 'L' {
				m.State = placement.Leaving
			}
			running = append(running, m)
		}
		n.members.update(running)
		if got := n.heartbeats.prober.neighboursCanTakeClients(); got != want {
			t.Errorf("%s: %v", region, got)
		}
	}
}
