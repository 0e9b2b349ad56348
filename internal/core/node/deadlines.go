package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

const (
	// In a small region a leaver has so many of the shards that a death anywhere leaves some depending on it. It plans
	// for two fifths of its notice. In a smaller one, which a death may leave with no stand-in for it, it plans for one fifth.
	smallRegion = 3

	leastCopies, mostCopies = 8, 256
	// The rate of a copy that is overdue is only a wish, so it must not open the window wide. wideCopies
	// keep a distant link busy. More are begun only of small shards, which cost round trips rather than bytes.
	wideCopies, wideCopyBytes = 32, 32 << 20
	// unknownShardBytes is the size that the window allows for, until a shard of that space has been listed.
	unknownShardBytes = 16 << 20
)

// deadlines tells package background how urgent this server's copying is. Both ends of a copy
// work that out from the views and the gossip, and each assumes that the other's notice is its own.
type deadlines struct {
	*env
	notice time.Duration

	adjustedAt  time.Duration
	sizes       []shardSize // by the number of a space
	pace        drainPace
	leastIntake float64 // see Status.LeastIntake
	// pressing lists the copies here that the plan is moving to another region or zone. The sources of
	// other moves for balance have no deadline, but these shards are at risk, or far from their users.
	pressing []*shard
}

// shardSize is the mean of a space's complete copies here, or else of those that are on their way. Shards are hash ranges, so the space's others are alike.
type shardSize struct {
	held  int
	bytes int
	cost  int // with what their objects cost beside their bytes
}

func (sum *shardSize) add(bytes, cost int) {
	*sum = shardSize{sum.held + 1, sum.bytes + bytes, sum.cost + cost}
}

// usualSize is zero until a shard of the space has been listed. A guess would begin each drain with a burst.
func (d *deadlines) usualSize(s *shard) shardSize {
	if n := s.space.Number; n < len(d.sizes) {
		return d.sizes[n]
	}
	return shardSize{}
}

// class is that of copying a shard, to or from this server.
func (d *deadlines) class(s *shard) background.Class {
	config := s.View().Current
	going := func(id quorum.ServerID) bool { return d.members.goingFor(id) > 0 }
	if s.shortSince != 0 || len(s.rescue.CatchingUp()) > 0 || len(config.Members) < d.shards.config.Copies() || slices.ContainsFunc(config.Members, going) {
		return background.Urgent
	}
	return background.Routine
}

// firm reports whether a shard has lost a copy, or is about to. Its deadline then outranks every reason to yield.
func (d *deadlines) firm(s *shard) bool {
	going := func(id quorum.ServerID) bool {
		return d.members.state(id) == placement.Absent || d.members.Draining(id)
	}
	return s.shortSince != 0 || slices.ContainsFunc(s.View().Current.Members, going)
}

// window is how many shards like s this server may copy in at once: what its rate can finish in timing.CopyWithin.
func (d *deadlines) window(c background.Class, s *shard) int {
	size := unknownShardBytes
	if usual := d.usualSize(s); usual.held > 0 {
		size = max(usual.bytes, 1)
	}
	rate := min(d.background.Rate(c), d.background.LinkRate(c))
	most := mostCopies
	if disk, ok := d.host.(SharedDisk); ok {
		most = min(most, max(1, disk.CopiesThatFit()))
	}
	return min(max(int(rate*timing.CopyWithin.Seconds())/size, leastCopies), max(wideCopyBytes/size, wideCopies), most)
}

// SharedDisk is a Host whose set-aside disks give their room back as copies are finished. If too many were begun, none would be.
type SharedDisk interface {
	CopiesThatFit() int
}

// adjust gives the scheduler the rates that this server's copies and planned moves need, if that is due.
func (d *deadlines) adjust(moves ...[]intent) {
	if d.Now()-d.adjustedAt < timing.Adjust {
		return
	}
	d.adjustedAt = d.Now()
	var needs background.Needs
	need := func(c background.Class, bytes int, left time.Duration) {
		needs.Rates[c] += float64(d.background.Cost(background.Work{Bytes: bytes, Handovers: 1})) / max(left, timing.Overdue).Seconds()
	}
	needUrgently := func(s *shard, bytes int, left time.Duration) {
		need(background.Urgent, bytes, left)
		needs.Firm = needs.Firm || d.firm(s)
	}
	if d.leastIntake = 0; d.background.Active() {
		d.measureShards()
		d.leastIntake = d.lastCallRate(slices.Concat(moves...))
		for _, s := range d.pressing {
			need(background.Routine, d.usualSize(s).bytes, timing.Notice)
		}
		for _, s := range d.shards.held() {
			if work, flood := s.GC.Flood(); flood {
				need(background.Routine, d.background.Cost(work), timing.Flood)
			}
			left := d.timeLeft(s)
			if left == never {
				continue
			}
			cost := d.cost(s)
			if !s.Complete() {
				usual := d.usualSize(s).cost
				cost = max(usual-cost, max(usual, cost)/8)
			}
			needUrgently(s, cost, left)
		}
		for _, m := range slices.Concat(moves...) {
			s, cost := d.shards.all[m.Shard], d.costLeft(m)
			switch {
			case m.Relief && s.shortSince != 0:
				needUrgently(s, cost, d.backfillTimeLeft(s))
			case m.Reason == placement.Drain:
				left := d.drainTimeLeft(d.members.notLiveFor(m.Out))
				if m.Eviction {
					left = d.evictionTimeLeft(m.Out)
				}
				needUrgently(s, cost, left)
			case m.Reason == placement.Rereplicate:
				needUrgently(s, cost, timing.Rereplicate-d.members.notLiveFor(m.Out))
			case m.Out != 0 && !m.Narrowing:
				need(background.Routine, d.usualSize(s).bytes, timing.Balance)
			}
		}
	}
	d.pace.note(d.Now(), d.background.Stats()[background.Urgent].Done, d.lastChanceRate(slices.Concat(moves...)))
	d.background.Adjust(d.host.Pressure(), needs)
}

// costLeft is what a move has yet to copy here.
func (d *deadlines) costLeft(m intent) int {
	s := d.shards.all[m.Shard]
	cost := d.cost(s) // a place may be far above the mean, and is then taken to be half copied
	if usual := d.usualSize(s).cost; cost < 2*usual {
		return max(usual-cost, usual/8)
	}
	return cost
}

// lastCallRate is the bytes a second that this server must take in, or a drain will lose its warm-ups to stand-ins,
// or a repair be late.
func (d *deadlines) lastCallRate(moves []intent) (rate float64) {
	add := func(s *shard, out quorum.ServerID, age time.Duration) {
		left := timing.LastRepair - age
		if d.members.Draining(out) {
			left = d.notice - keptForStandIns(d.notice) - timing.Retry - d.members.notLiveFor(out)
		}
		rate += float64(max(d.usualSize(s).bytes-s.bytes(), 0)) / max(left, timing.Overdue).Seconds()
	}
	for _, s := range d.shards.held() {
		if !s.Complete() && s.shortSince != 0 && (!s.hasFourCopies() || s.finishesDrain()) {
			add(s, s.StandsInFor(), d.Now()-s.shortSince)
		}
	}
	for _, m := range moves {
		if m.Reason != placement.Balance && !m.Eviction && !m.Relief && m.Out != 0 {
			add(d.shards.all[m.Shard], m.Out, d.members.notLiveFor(m.Out))
		}
	}
	return rate
}

// bytes is the size of the values that this server has of the shard.
func (s *shard) bytes() int {
	if c := s.Copy(); c != nil {
		return int(c.Bytes())
	}
	return 0
}

// cost is that of copying what this server has of a shard. With small objects, their number matters more than their bytes.
func (d *deadlines) cost(s *shard) int {
	if c := s.Copy(); c != nil {
		return d.background.Cost(background.Work{Bytes: int(c.Bytes()), Objects: c.Names()})
	}
	return 0
}

func (d *deadlines) measureShards() {
	d.sizes = make([]shardSize, len(d.shards.spaces.All()))
	for _, s := range d.shards.held() {
		if s.Serves() && s.Complete() {
			d.sizes[s.space.Number].add(s.bytes(), d.cost(s))
		}
	}
	listed := make([]shardSize, len(d.sizes))
	for _, s := range d.shards.held() {
		if d.sizes[s.space.Number].held > 0 {
			continue
		}
		if wanted := s.Puller.Wanted(); wanted.Objects > 0 {
			listed[s.space.Number].add(s.bytes()+wanted.Bytes, d.cost(s)+d.background.Cost(wanted))
		}
	}
	for i, sum := range d.sizes {
		sum = cmp.Or(sum, listed[i])
		d.sizes[i] = shardSize{sum.held, sum.bytes / max(sum.held, 1), sum.cost / max(sum.held, 1)}
	}
}

// timeLeft is how soon a copy that is here must be sent, or completed.
func (d *deadlines) timeLeft(s *shard) time.Duration {
	left := never
	if !s.Serves() && !s.VotedOut() {
		return left
	}
	if s.Leaving() {
		left = d.drainTimeLeft(d.members.notLiveFor(d.id))
	}
	if s.shortSince != 0 {
		left = min(left, d.backfillTimeLeft(s))
	}
	for _, id := range s.View().Current.Members {
		if member := d.members.server(id); member.State() == placement.Absent {
			left = min(left, timing.Rereplicate-d.members.notLiveFor(id))
		} else if id == d.id {
			continue
		} else if d.members.Draining(id) && member.sickness.Sick() && plant.Bug != "only a sick leaver knows its notice" { // the healthy members are the sources
			left = min(left, d.drainTimeLeft(d.members.notLiveFor(id)))
		} else if member.evictedAt != 0 { // likewise
			left = min(left, d.evictionTimeLeft(id))
		}
	}
	return left
}

// backfillTimeLeft is for a shard that has a stand-in.
func (d *deadlines) backfillTimeLeft(s *shard) time.Duration {
	switch age := d.Now() - s.shortSince; {
	case s.finishesDrain():
		return d.drainTimeLeft(d.members.notLiveFor(s.StandsInFor()))
	case s.hasFourCopies(): // which leave no hurry
		return d.drainTimeLeft(age)
	case s.hasSuspect(): // the next swap is waiting for this copy
		return 0
	default:
		return timing.Rereplicate - age
	}
}

// drainTimeLeft plans to copy for half of the notice. The rest is for the last handovers, and for bad luck.
// Half of a long notice is more than those need, so there the deadline recedes until a usual notice is left.
func (d *deadlines) drainTimeLeft(age time.Duration) time.Duration {
	if d.members.neighbours < smallRegion {
		return d.notice/5 - age
	} else if d.members.neighbours == smallRegion {
		return 2*d.notice/5 - age
	}
	return max(d.notice/2, (age+d.notice-timing.Notice)/2) - age
}

// evictionTimeLeft plans for half of a usual notice. Nobody is going to be killed, so it is never overdue,
// which would take from the healthy servers whatever they have left.
func (d *deadlines) evictionTimeLeft(id quorum.ServerID) time.Duration {
	return max(timing.Notice/2-d.members.goingFor(id), timing.Gossip)
}

// Background runs f when a slice of routine work that the host does by itself has its turn.
func (n *Node) Background(bytes int, f func()) {
	defer n.finishEvent()
	n.background.Submit(background.Routine, func() background.Work { f(); return background.Work{Bytes: bytes} })
}

// LeastIntake is the bytes a second below which the host must not hold copied values back, whatever that costs clients.
func (n *Status) LeastIntake() float64 { return n.deadlines.leastIntake }

// BackgroundStats describes each class of background work.
func (n *Status) BackgroundStats() [background.Classes]background.Stats {
	return n.background.Stats()
}
