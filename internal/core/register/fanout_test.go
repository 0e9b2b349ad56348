package register

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// site is one of five copies, with an instant network and disk.
type site struct {
	stage
	id  quorum.ServerID
	net *network
}

type network struct {
	regions   string // of servers 1 to 5
	sites     []*site
	queue     []func()
	crossings int // of a value, from one region to another
}

func (s *site) Peer(id quorum.ServerID) health.Peer {
	here, there := int(s.net.regions[s.id-1]), int(s.net.regions[id-1])
	return health.Peer{RTT: time.Duration(max(here-there, there-here)), Timeout: time.Second, Region: string(rune(there))}
}

func (s *site) Save(_ string, _ Version, synced func()) { s.net.queue = append(s.net.queue, synced) }

func (s *site) Send(to quorum.ServerID, m Message) bool {
	n := s.net
	if len(m.Value.Data) > 0 && n.regions[s.id-1] != n.regions[to-1] {
		n.crossings++
	}
	n.queue = append(n.queue, func() { n.sites[to-1].Receive(s.id, &m) })
	return true
}

func TestAValueCrossesToEachRegionOnce(t *testing.T) {
	for _, regions := range []string{"aabbc", "abcac", "abbcc"} {
		for writer := range 5 {
			n := &network{regions: regions}
			for id := range quorum.ServerID(5) {
				s := &site{id: id + 1, net: n}
				s.Replica = NewReplica(s.id, s, s, s)
				s.SetView(quorum.View{Current: config(1, 1, 2, 3, 4, 5)}, always)
				n.sites = append(n.sites, s)
			}
			var written Tag
			n.sites[writer].Write("k", Value{Data: []byte("v")}, first, time.Hour, func(r Result) { written = r.Version.Tag })
			for ; len(n.queue) > 0; n.queue = n.queue[1:] {
				n.queue[0]()
			}
			for _, s := range n.sites {
				if written.IsZero() || s.Entry("k").Tag != written {
					t.Errorf("%s, written at %d: server %d lacks the value", regions, writer+1, s.id)
				}
			}
			if n.crossings != 2 {
				t.Errorf("%s, written at %d: the value crossed %d times", regions, writer+1, n.crossings)
			}
		}
	}
}
