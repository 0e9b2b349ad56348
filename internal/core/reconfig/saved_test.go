package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/expiry"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// foundStage is a stage in a cluster of one shard.
type foundStage struct{ *stage }

func (foundStage) LostAndFound(name string) string { return LostAndFoundFolder + name + ".0" }

func newFoundStage(view quorum.View) foundStage {
	s := foundStage{&stage{}}
	s.Shard = NewShard(1, s, Record{View: view, Since: 1})
	s.Wake()
	return s
}

// An object can go back to a saved version, which an operator then tidies away, and be displaced again.
func TestAVersionIsSavedAgainAfterItsDelete(t *testing.T) {
	s, v := newFoundStage(stable(1, 1, 2, 3)), version(9)
	for round := range uint64(3) {
		s.Saved.KeepAside("k", v)
		s.Saved.KeepAside("k", v)
		live, _ := s.Copy().Entries("", 10, func(e register.Entry) bool { return !e.Deleted })
		if len(live) != 1 || live[0].Tag != v.Tag {
			t.Fatalf("after %d deletes, the copy has %v", round, live)
		}
		if found := s.Saved.find("k", v.Tag); found != live[0].Name {
			t.Fatalf("it looks for %s under %s", live[0].Name, found)
		}
		s.Copy().Keep(live[0].Name, register.Version{Tag: register.Tag{Time: 20 + round}, Value: register.Value{Deleted: true}})
	}
}

func TestACatchUpRestoresThePromisesOfAHorizon(t *testing.T) {
	s, promised := newFoundStage(stable(1, 1, 2, 3)), register.Horizon{Cutoff: 7, Expired: 8}
	s.CatchUp.pullFrom(&catchUp{}, 2)
	if s.hear(2, &Listing{ID: last[*List](s.told).ID, Horizon: promised}); s.Record().Horizon != promised {
		t.Fatalf("the horizon is %+v", s.Record().Horizon)
	}
}

// The member may have forgotten its horizon, and pull from the others before they raise theirs.
func TestASweepDoesNotCountAMemberThatHasBegunToCatchUp(t *testing.T) {
	s := newFoundStage(stable(1, 1, 2, 3, 4, 5))
	due := expiry.Batch{Entries: []register.Entry{{Name: "k", Tag: version(9).Tag}}, Ballots: []register.Tag{{}}, Expired: 10}
	s.Sweeper.sweeps = []*sweep{{id: 7, Batch: due, objected: map[string]quorum.Set{}}}
	s.hear(2, &Objections{ID: 7})
	s.hear(2, &Recall{})
	s.hear(3, &Objections{ID: 7})
	s.Receive(4, s.View().Epoch(), &Objections{ID: 7})
	if last[*Swept](s.told) != nil {
		t.Fatal("it has counted an agreement that may be forgotten")
	}
	if s.Receive(2, s.View().Epoch(), &Objections{ID: 7}); last[*Swept](s.told) == nil {
		t.Fatal("it has not counted the new agreement")
	}
}
