package reconfig

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/paxos"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// ailing is a stage on which one peer may be failing. It notes the latest List to each peer.
type ailing struct {
	willing
	peer  quorum.ServerID
	lists map[quorum.ServerID]uint64
}

func newAiling(self quorum.ServerID, record Record) *ailing {
	s := &ailing{willing: willing{&stage{}}, lists: map[quorum.ServerID]uint64{}}
	s.Shard = NewShard(self, s, record)
	s.Wake()
	return s
}

func (s *ailing) Failing(id quorum.ServerID) bool { return id == s.peer }

func (s *ailing) Tell(to quorum.ServerID, m Message) {
	s.stage.Tell(to, m)
	if m, ok := m.(*List); ok {
		s.lists[to] = m.ID
	}
}

func TestAFillTurnsFromASilentSourceAtOnceAndTakesEitherAnswer(t *testing.T) {
	for _, answers := range []quorum.ServerID{2, 3} {
		s := newAiling(1, Record{View: stable(1, 1, 2, 3), Since: 1})
		s.Learn(quorum.View{Current: stable(1, 1, 2, 3).Current, Next: stable(2, 1, 2, 4).Current})
		s.runFor(0)
		s.peer = 2
		if s.runFor(2 * timing.Tick); len(s.lists) != 2 {
			t.Fatalf("the fill has asked only %v", s.lists)
		}
		s.runFor(3 * time.Second)
		var first []*List
		for _, m := range s.told {
			if m, ok := m.(*List); ok {
				first = append(first, m)
			}
		}
		if s.hear(answers, &Listing{ID: first[answers-2].ID}); last[*IsFilled](s.told) == nil {
			t.Errorf("the late answer of server %v was thrown away", answers)
		}
	}
}

func TestANewcomerYieldsToASwap(t *testing.T) {
	s := newAiling(4, Record{View: stable(1, 1, 2, 3)})
	s.Newcomer.Join(3)
	s.peer = 2
	s.hear(3, &Listing{ID: s.lists[3]})
	if s.runFor(time.Second); last[*Prepare](s.told) != nil {
		t.Fatal("it proposed while a member was failing")
	}
	s.peer = 0
	if s.runFor(2 * timing.Tick); last[*Prepare](s.told) == nil {
		t.Fatal("it never proposed")
	}
}

func TestADeadNewcomersProposalIsFinishedAtOnce(t *testing.T) {
	s := newAiling(1, Record{View: stable(1, 1, 2, 3), Since: 1})
	s.hear(4, &Accept{Ballot: paxos.Ballot{Round: 1, Boot: 4}, Members: []quorum.ServerID{1, 2, 4}})
	if s.Agreement.FinishProposalOf(2); last[*Prepare](s.told) != nil {
		t.Fatal("it outbid a live proposer")
	}
	if s.Agreement.FinishProposalOf(4); last[*Prepare](s.told) == nil {
		t.Fatal("it left the proposal to a dead proposer")
	}
}

// A server whose timers all run late finds its peers overdue each time it looks, and no swap ever comes.
func TestANewcomerDoesNotYieldForEver(t *testing.T) {
	s := newAiling(4, Record{View: stable(1, 1, 2, 3)})
	s.Newcomer.Join(3)
	s.peer = 2
	s.hear(3, &Listing{ID: s.lists[3]})
	if s.runFor(10 * time.Second); last[*Prepare](s.told) == nil {
		t.Fatal("it is still waiting for a swap")
	}
}
