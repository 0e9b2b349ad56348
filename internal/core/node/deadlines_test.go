package node

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/votelog"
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
	if took, peak := drainTakes(timing.Notice, 3, 1); took > timing.Notice/2 || peak > 130<<20 {
		t.Errorf("with three servers it took %v, at up to %.0f MB a second", took, peak/(1<<20))
	}
}

// A drain copies some shards twice, and its peers hold it back, so it is always behind its plan.
func TestADrainDoesNotSprintWhileALongNoticeRuns(t *testing.T) {
	const notice = 2 * time.Minute
	if took, peak := drainTakes(notice, 20, 0.7); took > notice-timing.Notice+time.Second || peak > 40<<20 {
		t.Errorf("took %v, at up to %.0f MB a second", took, peak/(1<<20))
	}
}

type busyHost struct{ healthyPeers }

func (*busyHost) Pressure() background.Pressure              { return background.Pressure{Busy: 1} }
func (*busyHost) KeepLogRecord(quorum.Shard, votelog.Record) {}

// Clients leave no rate to spare, and one shard is a place of 100,000 objects of a few bytes each.
func TestADrainsPaceCountsItsObjects(t *testing.T) {
	const objects = 100_000
	for _, self := range []quorum.ServerID{1, 4} { // the leaver, and the newcomer, which is part of the way through
		h := &busyHost{healthyPeers{clockOnly{now: time.Second}}}
		n := New(Config{ID: self, Region: "a", Boot: 7}, h)
		n.leaving = self == 1
		n.members.update([]Member{{ID: 1, State: placement.Leaving}, {ID: 2, State: placement.Live}, {ID: 3, State: placement.Live}, {ID: 4, State: placement.Live}})
		n.shards.spaces = space.NewTable(space.Space{Shards: 2})
		for _, members := range [][]quorum.ServerID{{1, 2, 3}, {2, 3, 4}} {
			s := &shard{node: n, space: n.shards.spaces.Named("")}
			s.Shard = reconfig.NewShard(self, s, reconfig.Record{View: quorum.View{Current: quorum.Config{Number: 1, Members: members}}, Since: 1})
			if n.shards.all = append(n.shards.all, s); s.View().Has(self) {
				s.Wake()
			}
		}
		for i := range objects {
			n.shards.all[0].Copy().Restore(register.Entry{Name: fmt.Sprint(i), Tag: register.Tag{Time: 1}, Size: 4})
		}
		var moves []intent
		if self == 4 {
			moves = []intent{{Move: placement.Move{Out: 1, In: 4, Reason: placement.Drain}}}
		}
		n.background.Submit(background.Urgent, nil)
		for range 10 {
			h.now += timing.Adjust
			n.deadlines.adjust(moves)
		}
		cost := float64(n.background.Cost(background.Work{Objects: objects}))
		if takes, left := cost/n.background.Rate(background.Urgent), n.deadlines.drainTimeLeft(n.members.notLiveFor(1)); takes > left.Seconds() {
			t.Errorf("server %d copies them in %.0f s, and has %v", self, takes, left)
		}
	}
}

func TestAFloodOfTombstonesDoesNotWaitForSpareTime(t *testing.T) {
	const tombstones = 200_000
	h := &busyHost{healthyPeers{clockOnly{now: time.Second}}}
	n := New(Config{ID: 1, Region: "a", Boot: 7}, h)
	n.members.update([]Member{{ID: 1, State: placement.Live}, {ID: 2, State: placement.Live}, {ID: 3, State: placement.Live}})
	n.shards.spaces = space.NewTable(space.Space{Shards: 1})
	s := &shard{node: n, space: n.shards.spaces.Named("")}
	s.Shard = reconfig.NewShard(1, s, reconfig.Record{View: quorum.View{Current: quorum.Config{Number: 1, Members: []quorum.ServerID{1, 2, 3}}}, Since: 1})
	n.shards.all = []*shard{s}
	s.Wake()
	for i := range tombstones {
		s.Copy().Restore(register.Entry{Name: fmt.Sprint(i), Tag: register.Tag{Time: 1}, Deleted: true})
	}
	s.rescue = &rescue.Shard{}
	s.GC.Collect(1, 0)
	for range 10 {
		h.now += timing.Adjust
		n.deadlines.adjust()
	}
	if rate := n.background.Rate(background.Routine); rate < 4*background.DefaultLimits.Least {
		t.Errorf("the collection gets a rate of %.0f", rate)
	}
}

// A sick leaver sends nothing, and its shards come from servers whose clients leave no rate to spare.
func TestSickLeaversNoticeIsItsSourcesDeadline(t *testing.T) {
	const megabytes = 400
	h := &busyHost{healthyPeers{clockOnly{now: time.Second}}}
	n := New(Config{ID: 2, Region: "b", Boot: 7}, h)
	n.members.update([]Member{{ID: 1, State: placement.Leaving, Sickness: health.Sickness{Cause: health.SlowCPU}}, {ID: 2, State: placement.Live}, {ID: 3, State: placement.Live}})
	n.shards.spaces = space.NewTable(space.Space{Shards: 1})
	s := &shard{node: n, space: n.shards.spaces.Named("")}
	s.Shard = reconfig.NewShard(2, s, reconfig.Record{View: quorum.View{Current: quorum.Config{Number: 1, Members: []quorum.ServerID{1, 2, 3}}}, Since: 1})
	n.shards.all = []*shard{s}
	s.Wake()
	for i := range megabytes {
		s.Copy().Restore(register.Entry{Name: fmt.Sprint(i), Tag: register.Tag{Time: 1}, Size: 1 << 20})
	}
	n.background.Submit(background.Urgent, nil)
	for range 10 {
		h.now += timing.Adjust
		n.deadlines.adjust()
	}
	if takes := (megabytes << 20) / n.background.Rate(background.Urgent); takes > timing.Notice.Seconds()/2 {
		t.Errorf("the copy is sent in %.0f s", takes)
	}
}

func TestADrainGoesBeforeAnEviction(t *testing.T) {
	drain, eviction := intent{Move: placement.Move{Out: 1, Reason: placement.Drain}}, intent{Move: placement.Move{Out: 2, Reason: placement.Drain, Eviction: true}}
	moves := []intent{eviction, drain, drain}
	if sortMoves(moves, 1); moves[2] != eviction {
		t.Errorf("the order is %+v", moves)
	}
}

func TestTheShardsWithMostMembersLeavingAreCopiedFirst(t *testing.T) {
	var moves []intent
	for shard := range quorum.Shard(30) {
		staying := int(shard % 3)
		moves = append(moves, intent{Move: placement.Move{Shard: shard, Out: 1, Reason: placement.Drain, Doomed: staying < 2}, staying: staying})
	}
	sortMoves(moves, 1)
	for i, m := range moves {
		if m.staying != i/10 {
			t.Fatalf("the order is %+v", moves)
		}
	}
}

// newcomerWithMoves is server 4, which has one of server 1's shards, of 10 MB. Ten more are to come.
func newcomerWithMoves(state placement.State, move placement.Move) (*Node, *busyHost, []intent) {
	h := &busyHost{healthyPeers{clockOnly{now: time.Second}}}
	n := New(Config{ID: 4, Region: "a", Boot: 7}, h)
	n.members.update([]Member{{ID: 1, State: state}, {ID: 2, State: placement.Live}, {ID: 3, State: placement.Live}, {ID: 4, State: placement.Live}})
	n.shards.spaces = space.NewTable(space.Space{Shards: 11})
	var moves []intent
	for i := range quorum.Shard(11) {
		members := []quorum.ServerID{2, 3, 4}
		if i > 0 {
			move.Shard, move.Out, move.In = i, 1, 4
			members, moves = []quorum.ServerID{1, 2, 3}, append(moves, intent{Move: move})
		}
		s := &shard{node: n, space: n.shards.spaces.Named("")}
		s.Shard = reconfig.NewShard(4, s, reconfig.Record{View: quorum.View{Current: quorum.Config{Number: 1, Members: members}}, Since: uint64(1 - min(i, 1))})
		n.shards.all = append(n.shards.all, s)
	}
	n.shards.all[0].Wake()
	n.shards.all[0].Copy().Restore(register.Entry{Name: "x", Tag: register.Tag{Time: 1}, Size: 10e6})
	n.background.Submit(background.Urgent, nil)
	return n, h, moves
}

func TestOnlyADeadlineOverridesTheShareOfACommit(t *testing.T) {
	for name, c := range map[string]struct {
		state placement.State
		move  placement.Move
		after time.Duration
		want  float64 // MB a second
	}{
		"a drain":      {placement.Leaving, placement.Move{Reason: placement.Drain}, 9 * time.Second, 10},
		"a late drain": {placement.Leaving, placement.Move{Reason: placement.Drain}, 25 * time.Second, 100},
		"a repair":     {placement.Absent, placement.Move{Reason: placement.Rereplicate}, 10 * time.Second, 20},
		"an eviction":  {placement.Live, placement.Move{Reason: placement.Drain, Eviction: true}, time.Minute, 0},
		"balance":      {placement.Live, placement.Move{Reason: placement.Balance}, time.Minute, 0},
	} {
		n, h, moves := newcomerWithMoves(c.state, c.move)
		h.now += c.after
		if n.deadlines.adjust(moves); math.Abs(n.Status().LeastIntake()/1e6-c.want) > 0.1 {
			t.Errorf("%s: %.1f MB a second", name, n.Status().LeastIntake()/1e6)
		}
	}
}

// queuedHost's link seems to have a queue whenever anything is copied.
type queuedHost struct {
	busyHost
	copied uint64
}

func (h *queuedHost) Pressure() background.Pressure {
	h.copied += 1 << 20
	return background.Pressure{LinkQueue: time.Second, Copied: h.copied}
}

func TestARepairsDeadlineOutranksTheLink(t *testing.T) {
	const megabytes = 200
	for name, config := range map[string]quorum.Config{
		"a stand-in":    {Number: 1, Members: []quorum.ServerID{1, 2, 3}, StandIns: []quorum.StandIn{{ID: 3, For: 9}}},
		"a dead member": {Number: 1, Members: []quorum.ServerID{1, 2, 9}},
	} {
		h := &queuedHost{}
		h.now = time.Second
		n := New(Config{ID: 1, Region: "a", Boot: 7}, h)
		n.members.update([]Member{{ID: 1, State: placement.Live}, {ID: 2, State: placement.Live}, {ID: 3, State: placement.Live}})
		n.shards.spaces = space.NewTable(space.Space{Shards: 1})
		s := &shard{node: n, space: n.shards.spaces.Named("")}
		s.Shard = reconfig.NewShard(1, s, reconfig.Record{View: quorum.View{Current: config}, Since: 1})
		n.shards.all = []*shard{s}
		s.Wake()
		n.backfill.viewChanged(s, false)
		for i := range megabytes {
			s.Copy().Restore(register.Entry{Name: fmt.Sprint(i), Tag: register.Tag{Time: 1}, Size: 1 << 20})
		}
		n.background.Submit(background.Urgent, nil)
		for range 10 {
			h.now += timing.Adjust
			n.deadlines.adjust()
		}
		if takes := (megabytes << 20) / n.background.LinkRate(background.Urgent); takes > timing.Rereplicate.Seconds() {
			t.Errorf("with %s, the copy is sent in %.0f s", name, takes)
		}
	}
}

func TestOnlyADrainThatWouldMissItsNoticeShortensTurns(t *testing.T) {
	for name, c := range map[string]struct {
		state placement.State
		after time.Duration
		want  bool
	}{
		"a drain that has just begun": {placement.Leaving, 2 * time.Second, false},
		"a drain that stands still":   {placement.Leaving, 10 * time.Second, true},
		"an eviction":                 {placement.Live, time.Minute, false},
	} {
		n, h, moves := newcomerWithMoves(c.state, placement.Move{Reason: placement.Drain})
		h.now += c.after
		if n.deadlines.adjust(moves); n.deadlines.pace.behind != c.want {
			t.Errorf("%s: behind is %v", name, !c.want)
		}
		rate := n.deadlines.lastChanceRate(moves)
		if n.deadlines.pace.note(h.now+timing.Gossip, int64(1.1*rate*timing.Gossip.Seconds()), rate); n.deadlines.pace.behind {
			t.Errorf("%s: behind at over %.0f a second", name, rate)
		}
	}
}
