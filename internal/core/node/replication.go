package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Errors of SetReplicas. After any other, the change may yet take effect.
var (
	ErrReplicasRefused   = errors.New("the number of copies was not changed")
	ErrReplicasOverruled = errors.New("the number of copies was changed by someone else at the same time")
)

// Replication is the number of copies that an operator has asked for. The highest
// version wins, and the zero value leaves the number that the cluster was created with.
type Replication struct {
	Replicas int
	Version  uint64
	By       quorum.ServerID // breaks a tie
	Promised uint64          // the highest version that a change has taken, which it may never have written

	// The default space's list of regions has a version of its own, so that a change of either leaves the other alone.
	// A release that knows of no lists passes none on, and that never outranks one.
	Regions        space.Regions
	RegionsVersion uint64
}

func (r Replication) older(than Replication) bool {
	return slices.Compare([]uint64{r.Version, uint64(r.By), uint64(r.Replicas)}, []uint64{than.Version, uint64(than.By), uint64(than.Replicas)}) < 0
}

func (r Replication) merged(other Replication) Replication {
	if r.older(other) {
		r.Replicas, r.Version, r.By = other.Replicas, other.Version, other.By
	}
	if cmp.Or(cmp.Compare(r.RegionsVersion, other.RegionsVersion), cmp.Compare(r.Regions, other.Regions)) < 0 {
		r.Regions, r.RegionsVersion = other.Regions, other.RegionsVersion
	}
	r.Promised = max(r.Promised, other.Promised)
	return r
}

// replication keeps the cluster's number of copies, as a last-writer-wins register. The default space's list is another, which is kept in the same way.
//
// Every server has the register on its disk, and every Gossip carries it. A change has
// three phases: it hears from a quorum, has a quorum sync its choice of a higher version, and
// only then writes. So it also outranks an interrupted change that is on one disk alone
// (spec/copies.pml). The quorum is every
// server that is up, provided that those include a majority of each shard of the default space. A change
// therefore survives whatever that space survives, and the smaller side of a partition
// can't make one.
//
// The register only steers the placement plan. While servers disagree on it they may
// waste a copy, but each shard still changes its members by its own agreement.
type replication struct {
	*env
	node   *Node
	change *replicationChange // nil unless this server is making one
}

type replicationChange struct {
	wanted   Replication // has only Replicas, or only Regions
	refused  error       // wraps the reason why nothing was written
	version  uint64      // zero during the query
	written  bool
	round    uint64
	answered quorum.Set
	lookedAt time.Duration // by advance, which persist calls well within timing.Stall
	deadline time.Duration
	done     func(error)
}

// Copies is how many members each shard should have.
func (n *Status) Copies() int { return n.shards.config.Copies() }

// SetReplicas changes the number of copies of every shard. It calls done once the
// change is durable. The copying comes afterwards, and Health shows its progress.
//
// withdraw is an event that ends the change early. It is for a caller that no longer waits:
// a change that was written after that could undo the caller's next one.
func (n *Operator) SetReplicas(replicas int, timeout time.Duration, done func(error)) (withdraw func()) {
	defer n.finishEvent()
	return n.replication.begin(Replication{Replicas: replicas}, ErrReplicasRefused, timeout, done)
}

func (r *replication) begin(wanted Replication, refused error, timeout time.Duration, done func(error)) (withdraw func()) {
	if err := r.check(wanted); err != nil {
		done(fmt.Errorf("%w: %w", refused, err))
		return func() {}
	}
	c := &replicationChange{wanted: wanted, refused: refused, lookedAt: r.Now(), deadline: r.Now() + timeout, done: done}
	r.change = c
	r.startPhase()
	r.persist(c)
	return func() {
		defer r.node.finishEvent()
		if r.change == c {
			r.giveUp()
		}
	}
}

func (r *replication) check(wanted Replication) error {
	replicas, live, seated := wanted.Replicas, 0, r.shards.members(anyShard)
	for _, m := range r.members.running {
		// Just after a start, gossip may still say that a member of a shard is waiting.
		if m.State == placement.Live || m.State == placement.Waiting && seated.Has(m.ID) {
			live++
		}
	}
	switch {
	case wanted.Regions == "" && replicas != 3 && replicas != 5:
		return fmt.Errorf("an object has 3 or 5 copies, not %d", replicas)
	case !r.shards.started():
		return errors.New("this server is in no cluster yet")
	case r.change != nil:
		return errors.New("this server is making another change")
	case !r.carried(r.members.Up):
		return errors.New("some shards have no majority that this server can reach")
	case live < replicas:
		return fmt.Errorf("%d copies need %d live servers, and there are %d", replicas, replicas, live)
	}
	return nil
}

// carried reports whether yes holds for a quorum of every shard of the default space. A dark home therefore stops no change.
func (r *replication) carried(yes func(quorum.ServerID) bool) bool {
	if plant.Bug == "a stopped space holds up a change of copies" {
		return carried(r.shards.all, yes)
	}
	return carried(r.shards.of(r.shards.spaces.Named("")), yes)
}

func (r *replication) startPhase() {
	c := r.change
	boot, seq := r.unique()
	round := boot + seq
	c.round, c.answered = round, nil
	r.ask()
	r.AfterSync(func() { r.count(r.id, round) })
}

// silent lists the servers that are up, and have not answered this phase.
func (r *replication) silent() (ids []quorum.ServerID) {
	for _, m := range r.members.running {
		if m.State.Up() && m.Cluster != 0 && !r.change.answered.Has(m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (r *replication) ask() {
	for _, id := range r.silent() {
		if id != r.id {
			r.host.Send(id, Envelope{Body: &Gossip{Replication: r.shards.config.Replication, Ask: r.change.round}})
		}
	}
}

// persist repeats the question until the change ends or its time is up.
func (r *replication) persist(c *replicationChange) {
	r.After(min(r.jitter(timing.Resend), c.deadline-r.Now()), func() {
		if r.change == c {
			r.advance() // a silent server may have been given up
		}
		switch {
		case r.change != c:
		case r.Now() < c.deadline:
			r.ask()
			r.persist(c)
		default:
			r.giveUp()
		}
	})
}

func (r *replication) giveUp() {
	if !r.change.written {
		r.finish(fmt.Errorf("%w: too few servers answered in time", r.change.refused))
	} else {
		r.finish(errors.New("too few servers confirmed the change in time; it may still take effect"))
	}
}

// receive adopts a newer value, and answers a question or an older value.
func (r *replication) receive(from quorum.ServerID, g *Gossip) {
	r.adopt(g.Replication)
	held := r.shards.config.Replication
	if g.Ask != 0 {
		answer := &Gossip{Replication: held, Answer: g.Ask}
		r.AfterSync(func() { r.host.Send(from, Envelope{Body: answer}) })
	} else if g.Replication != held {
		r.host.Send(from, Envelope{Body: &Gossip{Replication: held}})
	}
	r.count(from, g.Answer)
}

func (r *replication) adopt(value Replication) {
	if config := &r.shards.config; config.Replication.merged(value) != config.Replication {
		config.Replication = config.Replication.merged(value)
		r.wrote(r.host.SaveClusterConfig(*config))
		r.node.mover.replanSoon()
		if r.shards.started() && r.shards.spaces.Named("").Regions != config.Replication.Regions {
			r.node.openShards(nil, nil)
		}
	}
}

func (r *replication) count(from quorum.ServerID, round uint64) {
	if c := r.change; c != nil && c.round == round && c.answered.Add(from) {
		r.advance()
	}
}

// advance ends a phase that has its quorum.
func (r *replication) advance() {
	c, held := r.change, r.shards.config.Replication
	paused := r.Now()-c.lookedAt > timing.Stall
	c.lookedAt = r.Now()
	switch {
	case !c.written && paused && r.Now() < c.deadline:
		// The caller may have gone meanwhile, and made its next change without this server.
		// Its withdrawal waits among the answers, and a new round gives that time to come.
		r.startPhase()
	case len(r.silent()) > 0 || !r.carried(c.answered.Has):
	case !c.written && r.Now() > c.deadline: // this server was paused
		r.giveUp()
	case c.version == 0:
		c.version = max(held.Promised, held.Version, held.RegionsVersion) + 1
		if plant.Bug != "a change of copies promises no version" {
			r.adopt(Replication{Promised: c.version})
		}
		r.startPhase()
	case !c.written:
		c.written = true
		if c.wanted.Regions != "" {
			r.adopt(Replication{Regions: c.wanted.Regions, RegionsVersion: c.version})
		} else {
			r.adopt(Replication{Replicas: c.wanted.Replicas, Version: c.version, By: r.id})
		}
		r.startPhase()
	case c.wanted.Regions != "" && held.Regions != c.wanted.Regions:
		r.finish(fmt.Errorf("someone else has moved the space to %q meanwhile", string(held.Regions)))
	case c.wanted.Regions == "" && held.Replicas != c.wanted.Replicas:
		r.finish(fmt.Errorf("%w, and is now %d", ErrReplicasOverruled, held.Replicas))
	default:
		r.finish(nil)
	}
}

func (r *replication) finish(err error) {
	c := r.change
	r.change = nil
	c.done(err)
}
