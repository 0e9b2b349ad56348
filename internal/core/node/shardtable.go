package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/plant"
)

// shardTable has an entry for every shard of the cluster. Most entries hold only
// the shard's view. A few also hold this server's copy.
//
// A cluster may have tens of thousands of shards, so periodic work goes through held, and not through all.
type shardTable struct {
	config ClusterConfig
	spaces *space.Table    // nil until the cluster has started
	all    []*shard        // by number; likewise. It grows by the shards of each new space
	rescue []*rescue.Shard // likewise
	views  []quorum.View   // likewise; side by side, since every plan reads them all

	frozen frozenViews // the latest snapshot, with nil for each chunk that has changed since; or nil in an idle server

	seats map[quorum.ServerID]int // how many views name each server; never zero

	listed       []*shard // see held
	listedRescue []*rescue.Shard
	arrived      []*shard // to be added to those

	reported map[quorum.Shard]bool // see doubted

	visits uint64 // see Work
}

// held lists by number the shards of which this server has a copy, on its own disk or on one that was set aside.
// It may also list some whose copies have gone since the last tick. The list doesn't change under its reader.
func (t *shardTable) held() []*shard {
	if len(t.arrived) > 0 {
		listed := slices.Concat(t.listed, t.arrived)
		slices.SortFunc(listed, func(a, b *shard) int { return cmp.Compare(a.id, b.id) })
		t.list(listed)
		t.arrived = nil
	}
	t.visits += uint64(len(t.listed))
	return t.listed
}

// heldRescue is held, for package rescue.
func (t *shardTable) heldRescue() []*rescue.Shard {
	t.held()
	return t.listedRescue
}

func (t *shardTable) list(held []*shard) {
	t.listed, t.listedRescue = held, make([]*rescue.Shard, len(held))
	for i, s := range held {
		t.listedRescue[i] = s.rescue
	}
}

// hold puts a shard in held.
func (t *shardTable) hold(s *shard) {
	if !s.held {
		s.held, t.arrived = true, append(t.arrived, s)
	}
}

// forgetDropped takes the shards without a copy out of held.
func (t *shardTable) forgetDropped() {
	dropped := func(s *shard) bool {
		s.held = s.Copy() != nil || s.rescue.HasSetAside() || plant.Bug == "a shard stays in the list once its copy has gone"
		return !s.held
	}
	if held := t.held(); slices.ContainsFunc(held, dropped) {
		t.list(slices.DeleteFunc(slices.Clone(held), dropped))
	}
}

// noteReport is for a shard of which another server has said that it has amnesia, or is catching up.
func (t *shardTable) noteReport(id quorum.Shard) *rescue.Shard {
	t.reported[id] = true
	return t.rescue[id]
}

// doubted lists, in any order, every shard that has doubts, and some that don't.
func (t *shardTable) doubted() []*shard {
	shards := slices.Clone(t.held())
	maps.DeleteFunc(t.reported, func(id quorum.Shard, _ bool) bool { return t.all[id].doubts() == nil })
	for id := range t.reported {
		shards = append(shards, t.all[id])
	}
	return shards
}

// everyView is views, for a walk that is counted.
func (t *shardTable) everyView() []quorum.View {
	t.visits += uint64(len(t.views))
	return t.views
}

// add appends the next shard.
func (t *shardTable) add(s *shard) {
	t.all, t.rescue, t.views = append(t.all, s), append(t.rescue, s.rescue), append(t.views, quorum.View{})
	t.noteView(s)
	if s.rescue.HasSetAside() {
		t.hold(s)
	}
}

// noteView must follow each change of a shard's view.
func (t *shardTable) noteView(s *shard) {
	for _, id := range t.views[s.id].Members() {
		if t.seats[id]--; t.seats[id] == 0 {
			delete(t.seats, id)
		}
	}
	t.views[s.id] = s.View()
	t.outdateFrozen(s.id)
	for _, id := range s.View().Members() {
		t.seats[id]++
	}
}

func (t *shardTable) started() bool { return t.all != nil }

// has reports whether the table has an envelope's shard, in the same space as its sender's table.
func (t *shardTable) has(e Envelope) bool {
	return int(e.Shard) < len(t.all) && (t.all[e.Shard].spaceID == e.Space || plant.Bug == "a message may be about another space")
}

// of lists a space's shards.
func (t *shardTable) of(sp *space.Space) []*shard { return t.all[sp.First:sp.End()] }

// carried reports whether yes holds for a quorum of each of the shards.
func carried(shards []*shard, yes func(quorum.ServerID) bool) bool {
	return !slices.ContainsFunc(shards, func(s *shard) bool { return !s.View().Quorum(yes) })
}

// holding counts the copies, including those that are arriving or going.
func (t *shardTable) holding() (shards int, bytes int64) {
	for _, s := range t.held() {
		if c := s.Copy(); c != nil {
			shards++
			bytes += c.Bytes()
		}
	}
	return shards, bytes
}

// members lists the members of the shards that this server has a copy of, if those match.
func (t *shardTable) members(match func(*shard) bool) (members quorum.Set) {
	for _, s := range t.held() {
		if s.Copy() != nil && match(s) {
			for _, id := range s.View().Members() {
				members.Add(id)
			}
		}
	}
	return members
}

func anyShard(*shard) bool { return true }
