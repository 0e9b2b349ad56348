package node

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/detector"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// fleetHost is the host of one server in a large fleet. What it sends and saves goes nowhere.
type fleetHost struct {
	Host
	now       time.Duration
	sent      int
	computing []func() (done func())
}

func (h *fleetHost) Now() time.Duration                       { return h.now }
func (h *fleetHost) Time() uint64                             { return uint64(h.now.Microseconds()) }
func (*fleetHost) TimeConfirmed() bool                        { return true }
func (*fleetHost) TimeOvertaken() uint64                      { return 0 }
func (*fleetHost) Busy(bool) bool                             { return false }
func (*fleetHost) Pressure() background.Pressure              { return background.Pressure{} }
func (*fleetHost) SpacesChanged(*space.Table)                 {}
func (*fleetHost) Reached(quorum.Shard, reconfig.Step)        {}
func (h *fleetHost) Send(quorum.ServerID, Envelope) bool      { h.sent++; return true }
func (*fleetHost) KeepLogRecord(quorum.Shard, votelog.Record) {}
func (*fleetHost) Connect(quorum.ServerID)                    {}
func (*fleetHost) Linked() []quorum.ServerID                  { return nil }
func (*fleetHost) Peer(quorum.ServerID) health.Peer {
	return health.Peer{RTT: time.Millisecond, Timeout: time.Second}
}
func (*fleetHost) DropObjects(quorum.Shard) uint64                 { return 0 }
func (*fleetHost) SaveRecord(quorum.Shard, reconfig.Record) uint64 { return 0 }
func (*fleetHost) SaveClusterConfig(ClusterConfig) uint64          { return 0 }
func (*fleetHost) SaveLedger(rollback.Ledger) uint64               { return 0 }
func (*fleetHost) SaveTimeBound(uint64) uint64                     { return 0 }

func (h *fleetHost) Compute(work, done func()) bool {
	h.computing = append(h.computing, func() func() { work(); return done })
	return true
}

// churningFleet is one node's part in a fleet of six regions, where a drain begins every 1.5 s and takes 15.
type churningFleet struct {
	*Node
	host    *fleetHost
	running []Member
	heirs   map[quorum.ServerID]quorum.ServerID // by leaver
	dead    quorum.ServerID                     // it sends no heartbeats
	dice    *rand.Rand
	event   func(kind string, run func())
}

func newChurningFleet(servers, spaces int) *churningFleet {
	f := &churningFleet{host: &fleetHost{now: time.Hour}, heirs: map[quorum.ServerID]quorum.ServerID{}, dice: rand.New(rand.NewPCG(1, 2))}
	region := func(i int) string { return "abcdef"[i%6:][:1] }
	c := placement.Cluster{Replicas: 3}
	for i := range servers {
		id := quorum.ServerID(i + 1)
		f.running = append(f.running, Member{ID: id, Region: region(i), Cluster: 1, State: placement.Live})
		c.Servers = append(c.Servers, placement.Server{ID: id, Region: region(i), State: placement.Live})
	}
	cfg := Config{ID: 1, Region: "a", Boot: 1, SilenceTimeout: timing.Dead, Secret: [2]uint64{1, 2}, Records: map[quorum.Shard]reconfig.Record{}}
	found := func(sp space.Space) [][]quorum.ServerID {
		sp.Number, sp.First = len(c.Spaces), len(c.Views)
		layout := placement.FirstMembers(c, sp)
		for _, members := range layout {
			r := reconfig.Record{View: quorum.View{Current: quorum.Config{Number: 1, Members: members}}}
			if r.View.Has(cfg.ID) {
				r.Since = 1
			}
			cfg.Records[quorum.Shard(len(c.Views))], c.Views = r, append(c.Views, r.View)
		}
		c.Spaces = append(c.Spaces, sp)
		return layout
	}
	cfg.ClusterConfig = ClusterConfig{ID: 1, Replicas: 3, Regions: 6, Started: true, Replication: Replication{Regions: "a,b,c"}, Layout: found(space.Space{Shards: DefaultShards, Regions: "a,b,c"})}
	for i := range spaces {
		sp := space.Space{Name: fmt.Sprint("s", i), Home: region(i), Far: region(i + 1), Survive: space.Zone, Shards: space.DefaultShards}
		cfg.Catalogue.Entries = append(cfg.Catalogue.Entries, catalogue.Entry{Space: sp, ID: uint32(i + 1), Layout: found(sp)})
	}
	f.Node = New(cfg, f.host)
	f.Start()
	f.SetMembers(f.running)
	return f
}

func (f *churningFleet) run(ticks int) {
	for range ticks {
		f.host.now += timing.Tick
		if f.host.now%(15*timing.Tick) == 0 {
			f.beginDrain()
		}
		rumour := f.handOver()
		f.event("rumour", func() { f.Receive(2, Envelope{Body: rumour}) })
		for _, id := range slices.Clone(f.heartbeats.Watched()) {
			if id != f.dead {
				f.event("heartbeat", func() { f.Receive(id, Envelope{Body: &detector.Heartbeat{Available: true}}) })
			}
		}
		if f.dead == 0 {
			f.event("tick", f.Tick)
		} else {
			f.event("tick beside a death", f.Tick)
		}
		computing := f.host.computing
		f.host.computing = nil
		for _, work := range computing {
			done := work()
			f.event("plan's end", func() { f.Run(done) })
		}
		if f.host.now%timing.IdleTick == 0 {
			epochs := f.directory.epochs()
			f.event("comparison", func() { f.Receive(2, Envelope{Body: &Gossip{Sum: 1, Epochs: epochs, Catalogue: f.cataloguer.sum}}) })
			f.event("survey", func() { f.Status().Survey() })
			f.event("voters", func() { f.Status().FrozenClockViews() })
			f.event("shard map", func() { f.Status().Coordinators() })
		}
	}
}

// beginDrain also takes away the servers whose drains have ended.
func (f *churningFleet) beginDrain() {
	f.running = slices.DeleteFunc(f.running, func(m Member) bool { return m.State == placement.Leaving && f.shards.seats[m.ID] == 0 })
	if out := &f.running[2+f.dice.IntN(len(f.running)/2)]; out.State == placement.Live {
		heir := Member{ID: f.running[len(f.running)-1].ID + 1, Region: out.Region, Cluster: 1, State: placement.Live}
		out.State, f.heirs[out.ID] = placement.Leaving, heir.ID
		f.running = append(f.running, heir)
	}
	f.event("members", func() { f.SetMembers(f.running) })
}

// handOver moves a seat of each leaver, as a rumour tells of it.
func (f *churningFleet) handOver() *Gossip {
	g, moved := &Gossip{Replication: f.shards.config.Replication, Catalogue: f.cataloguer.sum}, map[quorum.ServerID]bool{}
	for s, view := range f.shards.views {
		if at := slices.IndexFunc(view.Current.Members, func(id quorum.ServerID) bool { return f.heirs[id] != 0 && !moved[id] }); at >= 0 {
			members := slices.Clone(view.Current.Members)
			moved[members[at]], members[at] = true, f.heirs[members[at]]
			g.Views = append(g.Views, ShardView{quorum.Shard(s), quorum.View{Current: quorum.Config{Number: view.Current.Number + 1, Members: members}}})
		}
	}
	return g
}

// Of each kind of event, it reports the median, the 99th percentile and the longest.
func BenchmarkPausesInALargeFleet(b *testing.B) {
	f := newChurningFleet(600, 300)
	f.event = func(_ string, run func()) { run() }
	f.run(150)
	took := map[string][]time.Duration{}
	f.event = func(kind string, run func()) {
		began := time.Now()
		run()
		took[kind] = append(took[kind], time.Since(began))
	}
	for b.Loop() {
		f.run(600)
		f.dead = slices.Max(f.heartbeats.Watched())
		f.run(30)
		f.dead = 0
	}
	if f.Status().Work().RankedSeats == 0 {
		b.Fatal("no stand-in was sought")
	}
	for _, kind := range slices.Sorted(maps.Keys(took)) {
		times := slices.Sorted(slices.Values(took[kind]))
		b.Logf("%-20s %5d: %v, %v, %v", kind, len(times), times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
	}
}

func TestWhatAPlanCostsTheLoopFollowsWhatHasChanged(t *testing.T) {
	f := newChurningFleet(120, 60)
	f.event = func(_ string, run func()) { run() }
	f.run(50)
	plans := 0
	f.event = func(kind string, run func()) {
		run()
		if kind == "plan's end" {
			plans++
		}
		if kind == "survey" {
			before := f.Status().Work().VisitedShards
			f.mover.outdated, f.mover.plannedAt = true, 0
			f.Run(f.mover.plan)
			if visited := f.Status().Work().VisitedShards - before; visited > uint64(f.Status().Shards()/10) {
				t.Fatalf("a plan visits %d of %d shards on the loop", visited, f.Status().Shards())
			}
		}
		if !slices.EqualFunc(f.shards.freeze().thaw(), f.shards.views, func(x, y quorum.View) bool { return x.Epoch() == y.Epoch() }) {
			t.Fatalf("after a %s, a snapshot has an outdated view", kind)
		}
	}
	if f.run(50); plans == 0 {
		t.Error("no plan was made off the loop")
	}
}

// The plan has this server drop a fourth member. Someone else may drop another meanwhile.
func TestASlowPlanRemovesNobodyFromALaterView(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		f := newChurningFleet(12, 0)
		f.event = func(_ string, run func()) { run() }
		f.run(10)
		changeEach := func(change func(members []quorum.ServerID) []quorum.ServerID) {
			g := &Gossip{Replication: f.shards.config.Replication}
			for _, s := range f.shards.held() {
				c := s.View().Current
				g.Views = append(g.Views, ShardView{s.id, quorum.View{Current: quorum.Config{Number: c.Number + 1, Members: change(slices.Clone(c.Members))}}})
			}
			f.Receive(2, Envelope{Body: g})
		}
		const unlisted = 6
		changeEach(func(members []quorum.ServerID) []quorum.ServerID { return append(members, unlisted) })
		f.host.now += time.Second
		f.Tick()
		done := f.host.computing[0]()
		if overtaken {
			changeEach(func(members []quorum.ServerID) []quorum.ServerID {
				other := slices.IndexFunc(members, func(id quorum.ServerID) bool { return id != f.id })
				return slices.Delete(members, other, other+1)
			})
		}
		f.host.sent = 0
		if f.Run(done); (f.host.sent == 0) != overtaken {
			t.Errorf("overtaken: %v; it sends %d messages", overtaken, f.host.sent)
		}
	}
}
