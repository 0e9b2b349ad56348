package node

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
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
	known      map[quorum.ServerID][]rescue.StrayCopy
	announceAt time.Duration
}

// handingOn is announced in place of its copies by a keeper that is leaving, since gossip can miss a short drain. No copy is of age zero.
var handingOn = []rescue.StrayCopy{{}}

// announce says what this server keeps.
func (k *keepers) announce(leaving bool) {
	if k.Now() < k.announceAt {
		return
	}
	k.announceAt = k.Now() + timing.Resend
	maps.DeleteFunc(k.known, func(_ quorum.ServerID, copies []rescue.StrayCopy) bool {
		return !slices.ContainsFunc(copies, func(c rescue.StrayCopy) bool { return !k.served(c.Shard) })
	})
	kept := slices.DeleteFunc(rescue.Strays(k.shards.rescue), func(c rescue.StrayCopy) bool { return k.served(c.Shard) })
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
	k.known[from] = nil
	for _, c := range g.Strays {
		if int(c.Shard) < len(k.shards.all) && c.AsOf != 0 {
			k.known[from] = append(k.known[from], c)
		}
	}
}

// forgetLeavers is for a new list of the running servers.
func (k *keepers) forgetLeavers() {
	maps.DeleteFunc(k.known, func(id quorum.ServerID, _ []rescue.StrayCopy) bool { return k.members.state(id) == placement.Leaving })
}

// missing returns a keeper that is neither running nor given up, or zero. A keeper
// is taken to have handed a copy on if the census has found the same versions elsewhere.
func (k *keepers) missing(lost quorum.Set, r *rescue.Recovery) quorum.ServerID {
	unfound := func(c rescue.StrayCopy) bool { return !k.served(c.Shard) && !r.HasFound(c) && !r.Spares(c.Shard) }
	for _, id := range slices.Sorted(maps.Keys(k.known)) {
		if k.members.Gone(id) && !lost.Has(id) && slices.ContainsFunc(k.known[id], unfound) {
			return id
		}
	}
	return 0
}
