package native

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

type membership struct {
	members          []api.Member
	changed, leaving chan struct{}
	strained         bool
}

func (m *membership) Clock() uint64                            { return 0 }
func (m *membership) Impaired() bool                           { return false }
func (m *membership) Avoided() bool                            { return false }
func (m *membership) Strained() bool                           { return m.strained }
func (m *membership) RegionSlow() bool                         { return false }
func (m *membership) Self() api.Member                         { return api.Member{ID: "self", Region: "a"} }
func (m *membership) ClusterID() string                        { return "cluster" }
func (m *membership) RefusesOlderBackups() bool                { return false }
func (m *membership) CutOff() bool                             { return false }
func (m *membership) Ready() bool                              { return true }
func (m *membership) Leaving() <-chan struct{}                 { return m.leaving }
func (m *membership) Members() ([]api.Member, <-chan struct{}) { return m.members, m.changed }

// When a whole region leaves, its clients must not all be drawn to the first newcomer.
func TestALeaverNamesNobodyNewUntilItSendsItsClientsAway(t *testing.T) {
	m := &membership{changed: make(chan struct{}), leaving: make(chan struct{})}
	m.members = []api.Member{m.Self()}
	a := adviser{membership: m}
	before := a.current().advice("a", 1)

	close(m.changed)
	m.members, m.changed = []api.Member{{ID: "newcomer", Region: "a"}}, make(chan struct{})
	if now := a.current().advice("a", 1); !sameAdvice(now, before) {
		t.Fatalf("the advice changed to %v", now)
	}
	close(m.leaving)
	if now := a.current().advice("a", 1); !now.Move || len(now.Servers) != 1 || now.Servers[0].Id != "newcomer" {
		t.Fatalf("the advice is %v", now)
	}
}

// An impaired server's clients would abandon the calls that are under way.
func TestAStrainedServerSendsItsClientsAwayGently(t *testing.T) {
	m := &membership{members: []api.Member{{ID: "neighbour", Region: "a"}}, strained: true}
	a := adviser{membership: m}
	if now := a.current().advice("a", 1); !now.Move || now.Impaired {
		t.Fatalf("the advice is %v", now)
	}
	if m.strained = false; a.current().move {
		t.Fatal("it goes on sending them away")
	}
}

func TestALeaverSendsItsClientsAwayAFewAtATime(t *testing.T) {
	for _, count := range []int{leastSentAway, 700, 20_000} {
		sessions := make([]*session, count)
		staying := &picture{serial: 1, self: &pb.Server{Id: "self"}}
		for i := range sessions {
			sessions[i] = &session{out: &outbox{over: true}}
			sessions[i].picture, sessions[i].advice = staying, staying.advice("a", 0)
		}
		rounds, pace := 1, 0
		for ; !sendSomeAway(sessions, &picture{serial: 2, move: true, self: staying.self}, &pace); rounds++ {
		}
		took := time.Duration(rounds) * timing.SlowPoll
		if took > timing.SendAway || count > leastSentAway != (took > timing.SendAway/2) {
			t.Errorf("%d clients were told in %v", count, took)
		}
		if slices.ContainsFunc(sessions, func(s *session) bool { return !s.advice.Move }) {
			t.Errorf("some of %d clients were never told", count)
		}
	}
}
