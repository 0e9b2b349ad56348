package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/timing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// timeBound is a durable upper bound on the time of every tag that this server has
// voted for or taken in.
//
// A copy's votes are logged only in memory. If a server starts without the log of its last
// process (Config.VoteLogs), the bound tells each copy which writes it may have forgotten,
// however wrong any clock has been. Timestamp servers persist an upper bound in the same way.
// It is raised ahead of need, so an event waits for it only after the server has been idle,
// or when a clock jumps.
type timeBound struct {
	*env
	atStart         uint64 // what earlier processes left on the disk
	written, synced uint64
	deferred        int
	matchedSeen     bool // see coversSeen
}

// covers reports whether the durable bound has reached t, and raises the bound if it is near.
func (b *timeBound) covers(t uint64) bool {
	if t != 0 && t+micros(timing.BoundLead) > b.written {
		b.raise(max(t, b.host.Time()) + 2*micros(timing.BoundLead))
	}
	return t <= b.synced
}

// runsAlone reports whether too many of a shard's members are neither in the gossip nor linked. Such a server must begin no write.
// It could finish none, and the others may resume from an earlier time. Its bound, its votes and its cutoff would then be in the future.
func (e *env) runsAlone(s *shard) bool {
	return !s.View().Quorum(func(id quorum.ServerID) bool {
		return id == e.id || e.members.Up(id) || slices.Contains(e.host.Linked(), id)
	})
}

// coversSeen is covers for a time that a peer has only seen. If that is in the future, it is probably the bound of a server
// that has restarted. To lead it would take the bounds further ahead at each restart, so the first such time is only matched.
// Later ones are led, or a time that keeps rising would never be covered when it arrives.
func (b *timeBound) coversSeen(t uint64) bool {
	b.covers(min(t, b.host.Time()))
	switch {
	case t <= b.written:
	case b.matchedSeen:
		b.covers(t)
	default:
		b.matchedSeen = true
		b.raise(t)
	}
	return t <= b.synced
}

func (b *timeBound) raise(bound uint64) {
	b.written = bound
	b.wrote(b.host.SaveTimeBound(bound))
	b.AfterSync(func() { b.synced = bound })
}

// later runs f once the bound that covers has asked for is durable. It reports false,
// and drops f, if too much is waiting already.
func (b *timeBound) later(f func()) bool {
	if b.deferred >= b.limits.Deferred {
		return false
	}
	b.deferred++
	b.AfterSync(func() {
		b.deferred--
		f()
	})
	return true
}

// admits reports whether a message may be handled now. If not, it is
// delayed or dropped, as the network might have done.
func (b *timeBound) admits(s *shard, from quorum.ServerID, e Envelope) bool {
	deferrable := true
	switch m := e.Body.(type) {
	case *register.Message:
		t := max(m.Tag.Time, m.Held.Time)
		if m.TagProposal != nil {
			t = max(t, m.TagProposal.Tag.Time)
		}
		if b.covers(t) {
			return true
		}
	case reconfig.Message:
		seen, objects := reconfig.SeenIn(m), reconfig.ObjectsIn(m)
		if seen <= b.atStart {
			return true // it may be this server's own bound come back, which must not raise the next
		}
		if b.coversSeen(seen) || len(objects) > 0 && !s.Serves() {
			return true // a warm-up syncs all that it has copied before it votes
		}
		// Copied values are too large to keep, and are fetched again.
		deferrable = len(objects) == 0
	default:
		return true
	}
	// Messages may take only half of the room: one that is dropped is sent again, but a write would fail.
	if deferrable && b.deferred < b.limits.Deferred/2 {
		kept := e
		if m, ok := e.Body.(*register.Message); ok {
			own := *m
			kept.Body, own.Value = &own, m.Value.Clone()
		}
		b.later(func() { s.receive(from, kept) })
	} else if m, ok := e.Body.(*register.Message); ok {
		s.Drop(from, m)
	}
	return false
}

// VotesOutrunDisk reports whether the last process handled a write that is later than the disk's time bound.
// The disk has then almost surely gone back in time. The bound doesn't cover what a warm-up copies, or a tombstone from a GC.
func (cfg Config) VotesOutrunDisk() bool {
	if cfg.VoteLogs == nil {
		return false
	}
	for shard, records := range cfg.VoteLogs.Records {
		member := cfg.Records[shard].View.Has(cfg.ID)
		for _, r := range records {
			if r.Time > cfg.TimeBound && (r.Kind == votelog.Voted || r.Kind == votelog.Stored && member) {
				return true
			}
		}
	}
	return false
}
