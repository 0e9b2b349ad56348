package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// manyPeers is a confirmed clock among 600 servers, which hears 200 of them.
type manyPeers struct {
	*Clock
	now time.Duration
}

const (
	heardOfMany = 200
	manysOffset = 1000 * time.Hour
)

func newManyPeers(t testing.TB) *manyPeers {
	dice, views := rand.New(rand.NewPCG(1, 2)), make([]quorum.View, 1024)
	for i := range views {
		views[i].Current.Number = 1
		for _, n := range dice.Perm(600)[:5] {
			views[i].Current.Members = append(views[i].Current.Members, quorum.ServerID(n+1))
		}
	}
	m := &manyPeers{New(func() time.Duration { return manysOffset }, Saved{}, time.Second), time.Second}
	m.SetVoters(NewVoters(1, views), m.now)
	if m.hearAll(0, 0); !m.Confirmed {
		t.Fatal("the clock is not confirmed")
	}
	return m
}

// hearAll takes 200 ms, and counts the readings that were weighed at once.
func (m *manyPeers) hearAll(wallLead, clusterLead time.Duration) (weighed int) {
	for i := range heardOfMany {
		m.now += time.Millisecond
		at := m.now + manysOffset
		if m.Observe(quorum.ServerID(i+2), Reading{Wall: at + wallLead, Cluster: at + clusterLead, Claim: at + clusterLead}, m.now, 0, 0); m.adjustedAt == m.now {
			weighed++
		}
	}
	return weighed
}

func TestManyPeersSmallDifferencesAreWeighedTogether(t *testing.T) {
	m := newManyPeers(t)
	m.Beat(m.now)
	if weighed := m.hearAll(5*time.Millisecond, 5*time.Millisecond); weighed > 1 {
		t.Errorf("%d readings were weighed by themselves", weighed)
	}
	if m.Beat(m.now); m.Offset != manysOffset+5*time.Millisecond || !m.Confirmed {
		t.Errorf("after a beat, the clock has moved by %v; confirmed: %v", m.Offset-manysOffset, m.Confirmed)
	}
}

func TestManyPeersDisputeAClockAtOnce(t *testing.T) {
	m := newManyPeers(t)
	if weighed := m.hearAll(0, 5*Tolerance); weighed != heardOfMany || m.Confirmed {
		t.Errorf("%d of %d readings were weighed at once; confirmed: %v", weighed, heardOfMany, m.Confirmed)
	}
}

func BenchmarkASecondOfPongsFromManyPeers(b *testing.B) {
	m := newManyPeers(b)
	for b.Loop() {
		for range 5 {
			m.hearAll(5*time.Millisecond, 0)
			m.Beat(m.now)
		}
	}
}
