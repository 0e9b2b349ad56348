package register

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// surveyor is server 1 of five, with given measurements of its peers. It notes where its offer goes.
type surveyor struct {
	stage
	peers    map[quorum.ServerID]health.Peer
	to, next quorum.ServerID
}

func (s *surveyor) Peer(id quorum.ServerID) health.Peer { return s.peers[id] }

func (s *surveyor) Send(to quorum.ServerID, m Message) bool {
	if m.Kind == Offer {
		s.to, s.next = to, m.Next
	}
	return true
}

// newSurveyor is in region b. Servers 2 and 4 are in region a, and 3 and 5 in region c, about as far away.
func newSurveyor(fourth health.Peer) *surveyor {
	fourth.Region = "a"
	s := &surveyor{peers: map[quorum.ServerID]health.Peer{
		2: {Region: "a", RTT: 40 * time.Millisecond}, 3: {Region: "c", RTT: 41 * time.Millisecond},
		4: fourth, 5: {Region: "c", RTT: 43 * time.Millisecond},
	}}
	s.Replica = NewReplica(1, s, s, s)
	s.SetView(quorum.View{Current: config(1, 1, 2, 3, 4, 5)}, always)
	return s
}

func TestAnOffersSecondHopIsHealthyAndIfPossibleNearTheFirst(t *testing.T) {
	const near, slow = 42 * time.Millisecond, 542 * time.Millisecond
	for _, tc := range []struct {
		fourth health.Peer
		want   quorum.ServerID
	}{{health.Peer{RTT: near}, 4}, {health.Peer{RTT: near, Suspect: true}, 3}, {health.Peer{RTT: near, Lag: slow}, 3}, {health.Peer{RTT: slow}, 3}} {
		s := newSurveyor(tc.fourth)
		if s.Write("k", Value{Deleted: true}, first, time.Hour, func(Result) {}); s.to != 2 || s.next != tc.want {
			t.Errorf("server 4 is %+v, and the offer goes to %d and %d", tc.fourth, s.to, s.next)
		}

		// Now server 5 coordinates, and names server 4. Server 1 may overrule that.
		s = newSurveyor(tc.fourth)
		s.hear(5, Message{Kind: Offer, Round: 7, Tag: Tag{Time: 5}, TagProposal: &votelog.Proposal{Tag: Tag{Time: 5}, Until: 6}, Base: 1, Next: 4, ConfigRange: always})
		if overruled := s.to != 4; s.to == 0 || overruled != (tc.want != 4) {
			t.Errorf("server 4 is %+v, and the offer is passed on to %d", tc.fourth, s.to)
		}
	}
}
