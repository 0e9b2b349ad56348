package node

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// keepers knows which servers keep stray copies of shards that have no quorum. No view names such a server,
// so a recovery would otherwise go ahead while it is paused or restarting, and without its copies.
//
// Each keeper tells every other server again and again. That is only a hint: a copy that a
// recovery overlooks all the same is saved under other names (rescue/overruled.go).
type keepers struct {
	*env
	known        map[quorum.ServerID][]rescue.StrayCopy // nil for one that was last seen leaving
	hearsay      map[rescue.StrayCopy]bool              // from the answers to this server's census
	announceAt   time.Duration
	leaversUntil time.Duration // when they are forgotten
}

// handingOn is announced in place of its copies by a keeper that is leaving, since gossip can miss a short drain. No copy is of age zero.
var handingOn = []rescue.StrayCopy{{}}

// announce says what this server keeps.
func (k *keepers) announce(leaving bool) {
	if k.Now() < k.announceAt {
		return
	}
	k.announceAt = k.Now() + timing.Resend
	if len(k.known) > 0 && slices.ContainsFunc(k.shards.all, func(s *shard) bool { return !k.served(s.id) }) {
		k.leaversUntil = k.Now() + timing.PacedPull // old gossip may bring a quorum back for a moment
	}
	maps.DeleteFunc(k.known, func(_ quorum.ServerID, copies []rescue.StrayCopy) bool {
		if copies == nil {
			return k.Now() >= k.leaversUntil
		}
		return !slices.ContainsFunc(copies, func(c rescue.StrayCopy) bool { return !k.served(c.Shard) })
	})
	kept := slices.DeleteFunc(rescue.Strays(k.shards.rescue), func(c rescue.StrayCopy) bool {
		return k.served(c.Shard) || c.Disk == 0 && k.shards.all[c.Shard].Copy().Names() == 0 // an empty warm-up goes without a word
	})
	if leaving && len(kept) > 0 {
		kept = handingOn
	}
	for _, m := range k.members.running {
		if len(kept) > 0 && m.ID != k.id {
			k.host.Send(m.ID, Envelope{Body: &Gossip{Strays: kept, Replication: k.shards.config.Replication}})
		}
	}
}

func (k *keepers) served(id quorum.Shard) bool { return k.members.hasQuorum(k.shards.all[id]) }

// receive ignores the Strays of a census, which include shards that work.
func (k *keepers) receive(from quorum.ServerID, g *Gossip) {
	if len(g.Strays) == 0 || len(g.Epochs) > 0 || k.members.state(from) == placement.Leaving {
		return
	}
	if kept, known := k.known[from]; known && kept == nil && !k.members.server(from).running {
		return // it was sent before the drain
	}
	k.known[from] = nil
	for _, c := range g.Strays {
		if int(c.Shard) < len(k.shards.all) && c.AsOf != 0 {
			k.known[from] = append(k.known[from], c)
		}
	}
}

// absent is for a census, whose server may have started since those keepers stopped. A leaver has a copy of age zero.
func (k *keepers) absent() (copies []rescue.StrayCopy) {
	for _, id := range slices.Sorted(maps.Keys(k.known)) {
		kept := k.known[id]
		if kept == nil {
			kept = handingOn
		}
		for _, c := range kept {
			if c.Server = id; k.members.peer(id).Suspect {
				copies = append(copies, c)
			}
		}
	}
	return copies
}

// noteAbsent takes in another server's absent.
func (k *keepers) noteAbsent(copies []rescue.StrayCopy) {
	for _, c := range copies {
		if int(c.Shard) < len(k.shards.all) {
			k.hearsay[c] = true
		}
	}
}

// all adds hearsay of the servers that this one knows nothing of, and leaves out those that any other has seen leave.
func (k *keepers) all() map[quorum.ServerID][]rescue.StrayCopy {
	all := maps.Clone(k.known)
	for c := range k.hearsay {
		left := rescue.StrayCopy{Source: reconfig.Source{Server: c.Server}}
		if _, known := k.known[c.Server]; k.hearsay[left] {
			all[c.Server] = nil
		} else if !known {
			all[c.Server] = append(all[c.Server], c)
		}
	}
	return all
}

// noteLeavers is for a new list of the running servers.
func (k *keepers) noteLeavers() {
	maps.DeleteFunc(k.known, func(id quorum.ServerID, copies []rescue.StrayCopy) bool {
		return copies == nil && k.members.state(id) == placement.Waiting // it has started again
	})
	for _, id := range k.members.Leavers() {
		k.known[id] = nil
	}
}

// missing returns a keeper that is neither running nor given up, or zero. A keeper
// is taken to have handed a copy on if the census has found the same versions elsewhere.
func (k *keepers) missing(lost quorum.Set, r *rescue.Recovery) quorum.ServerID {
	unfound := func(c rescue.StrayCopy) bool { return !k.served(c.Shard) && !r.HasFound(c) && !r.Spares(c.Shard) }
	all := k.all()
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if k.members.Gone(id) && !lost.Has(id) && slices.ContainsFunc(all[id], unfound) {
			return id
		}
	}
	return 0
}
