package node

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

type healthyPeers struct{ clockOnly }

func (*healthyPeers) Peer(quorum.ServerID) health.Peer { return health.Peer{} }

// Server 1 has stood in for server 9 for a second, and 9 has not been live for 21.
func TestABackfillHasTheDeadlineOfItsCause(t *testing.T) {
	for name, c := range map[string]struct {
		copies  int
		leaving bool
		want    time.Duration
	}{
		"a death, three copies": {3, false, 5 * time.Second},
		"a drain, three copies": {3, true, 5 * time.Second},
		"a death, five copies":  {5, false, 14 * time.Second},
		"a drain, five copies":  {5, true, -6 * time.Second},
	} {
		h := &healthyPeers{clockOnly{now: time.Second}}
		n := New(Config{ID: 1, Region: "a", Boot: 7}, h)
		config := quorum.Config{Number: 2, StandIns: []quorum.StandIn{{ID: 1, For: 9}}}
		var running []Member
		for id := range quorum.ServerID(c.copies) {
			config.Members, running = append(config.Members, id+1), append(running, Member{ID: id + 1, Region: "a", State: placement.Live})
		}
		if c.leaving {
			running = append(running, Member{ID: 9, State: placement.Leaving})
		}
		n.members.update(running)
		h.now += 21 * time.Second
		s := &shard{node: n, shortSince: h.now - time.Second}
		s.Shard = reconfig.NewShard(1, s, reconfig.Record{View: quorum.View{Current: config}, StandsInFor: 9})

		if left := n.deadlines.backfillTimeLeft(s); left != c.want {
			t.Errorf("%s: %v are left", name, left)
		}
	}
}

// drainTakes copies 1.5 GB at just the rate that the deadline needs, of which it achieves a share.
func drainTakes(notice time.Duration, neighbours int, achieved float64) (took time.Duration, peak float64) {
	d := &deadlines{notice: notice, env: &env{members: &membership{neighbours: neighbours}}}
	for left := float64(1500 << 20); left > 0; took += timing.Adjust {
		rate := max(left/max(d.drainTimeLeft(took), timing.Overdue).Seconds(), background.DefaultLimits.Least)
		left, peak = left-achieved*rate*timing.Adjust.Seconds(), max(peak, rate)
	}
	return took, peak
}

func TestADrainMeetsItsNoticeWhateverItCosts(t *testing.T) {
	for _, notice := range []time.Duration{20 * time.Second, 30 * time.Second, 2 * time.Minute} {
		if took, _ := drainTakes(notice, 20, 1); took > notice*9/10 || took < notice/2 {
			t.Errorf("took %v of a notice of %v", took, notice)
		}
	}
}

func TestADrainHurriesInASmallRegion(t *testing.T) {
	if took, _ := drainTakes(timing.Notice, 2, 1); took > timing.Notice/3 {
		t.Errorf("took %v", took)
	}
}

// A drain copies some shards twice, and its peers hold it back, so it is always behind its plan.
func TestADrainDoesNotSprintWhileALongNoticeRuns(t *testing.T) {
	const notice = 2 * time.Minute
	if took, peak := drainTakes(notice, 20, 0.7); took > notice-timing.Notice+time.Second || peak > 40<<20 {
		t.Errorf("took %v, at up to %.0f MB a second", took, peak/(1<<20))
	}
}
