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
	"github.com/theseus-mem/theseus/internal/plant"
)

// keepers knows which servers keep stray copies of shards that have no quorum. No view names such a server,
// so a recovery would otherwise go ahead while it is paused or restarting, and without its copies.
//
// Each keeper tells every other server again and again, and each saves what it has heard. That is only a hint:
// a copy that a recovery overlooks all the same is saved under other names (rescue/overruled.go).
type keepers struct {
	*env
	known        map[quorum.ServerID][]rescue.StrayCopy // nil for one that has said that it has handed everything on
	hearsay      map[rescue.StrayCopy]bool              // from the answers to this server's census
	announceAt   time.Duration
	leaversUntil time.Duration // when they are forgotten
	farewells    int           // how often this server must still announce handedOn before its drain ends
}

// farewells is more than one, since a message may be lost.
const farewells = 3

// handedOn is announced by a leaver whose copies are all elsewhere. That it drains says nothing, as it may be killed first. No copy is of age zero.
var handedOn = []rescue.StrayCopy{{}}

// announce says what this server keeps.
func (k *keepers) announce(leaving bool, handoff *rescue.Handoff) {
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
	k.save()
	kept := slices.DeleteFunc(rescue.Strays(k.shards.heldRescue()), func(c rescue.StrayCopy) bool {
		unneeded := k.served(c.Shard) && (!leaving || k.farewells == 0)             // old gossip releases no copy
		return unneeded || c.Disk == 0 && k.shards.all[c.Shard].Copy().Names() == 0 // an empty warm-up goes without a word
	})
	keepsAny := len(kept) > 0
	switch kept = slices.DeleteFunc(kept, func(c rescue.StrayCopy) bool {
		return leaving && (!handoff.Owes(c.Shard) || plant.Bug == "a keeper says farewell as its drain begins")
	}); {
	case len(kept) > 0:
		k.farewells = farewells
	case leaving && (keepsAny || k.farewells > 0):
		if kept, k.farewells = handedOn, max(k.farewells-1, 0); k.farewells > 0 {
			k.announceAt = 0
		}
	}
	for _, m := range k.members.running {
		if len(kept) > 0 && m.ID != k.id {
			k.host.Send(m.ID, Envelope{Body: &Gossip{Strays: kept, Replication: k.shards.config.Replication}})
		}
	}
}

// save keeps the others' copies through a power cut, from which their keeper may be the last to return.
func (k *keepers) save() {
	var copies []rescue.StrayCopy
	for _, id := range slices.Sorted(maps.Keys(k.known)) {
		for _, c := range k.known[id] {
			c.Server = id
			copies = append(copies, c)
		}
	}
	if config := &k.shards.config; !slices.Equal(copies, config.Keepers) {
		config.Keepers = copies
		k.wrote(k.host.SaveClusterConfig(*config))
	}
}

func (k *keepers) restore() {
	for _, c := range k.shards.config.Keepers {
		if id := c.Server; int(c.Shard) < len(k.shards.all) && id != k.id && plant.Bug != "a restart forgets the keepers" {
			c.Server = 0
			k.known[id] = append(k.known[id], c)
		}
	}
}

func (k *keepers) served(id quorum.Shard) bool { return k.members.hasQuorum(k.shards.all[id]) }

// receive ignores the Strays of a census, which include shards that work.
func (k *keepers) receive(from quorum.ServerID, g *Gossip) {
	if len(g.Strays) == 0 || len(g.Epochs) > 0 {
		return
	}
	if kept, known := k.known[from]; known && kept == nil && k.members.state(from) != placement.Live {
		return // its farewell has overtaken it
	}
	k.known[from] = nil
	for _, c := range g.Strays {
		if int(c.Shard) < len(k.shards.all) && c.AsOf != 0 {
			k.known[from] = append(k.known[from], c)
		}
	}
	if k.known[from] == nil { // its drain is about to end, and a restart must not bring the wait for it back
		k.save()
	}
}

// noteTaken does without the farewell of a keeper that has handed all its copies to this server.
func (k *keepers) noteTaken() {
	for id, copies := range k.known {
		if !slices.ContainsFunc(copies, func(c rescue.StrayCopy) bool { return !k.shards.rescue[c.Shard].HasTaken(id, c) }) {
			k.known[id] = nil
		}
	}
}

// absent is for a census, whose server may have started since those keepers stopped. A leaver has a copy of age zero.
func (k *keepers) absent() (copies []rescue.StrayCopy) {
	k.noteTaken()
	for _, id := range slices.Sorted(maps.Keys(k.known)) {
		kept := k.known[id]
		if kept == nil {
			kept = handedOn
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

// all adds hearsay of the servers that this one knows nothing of, and leaves out those that any other has heard announce handedOn.
func (k *keepers) all() map[quorum.ServerID][]rescue.StrayCopy {
	k.noteTaken()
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

// noteRestarts is for a new list of the running servers.
func (k *keepers) noteRestarts() {
	maps.DeleteFunc(k.known, func(id quorum.ServerID, copies []rescue.StrayCopy) bool {
		return copies == nil && k.members.state(id) == placement.Waiting // it has started again
	})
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
