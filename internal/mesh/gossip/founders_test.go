package gossip

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestOnlyTheFirstFoundersAnnounceABootstrap(t *testing.T) {
	var ids []quorum.ServerID
	for i := range 600 {
		ids = append(ids, quorum.ServerID(i+1))
	}
	for id, want := range map[quorum.ServerID]placement.State{1: placement.Live, announcers: placement.Live, 600: placement.Waiting, 601: placement.Live} {
		g := alone(t, id)
		g.SetFounders(ids)
		g.Update(func(self *Member) { self.Cluster, self.State = 7, placement.Live })
		if got := told(t, g); got != want {
			t.Errorf("server %d says %v, want %v", id, got, want)
		}
		g.Update(func(self *Member) { self.State = placement.Leaving })
		if got := told(t, g); got != placement.Leaving {
			t.Errorf("server %d is leaving, and says %v", id, got)
		}
	}
}

func TestSilentFoundersAreTakenForLive(t *testing.T) {
	ids := make([]quorum.ServerID, announcers, announcers+3)
	ids[0] = 2
	ids = append(ids, 3, 4, 5)
	g := alone(t, 1)
	g.Update(func(self *Member) { self.Cluster = 7 })
	for _, m := range []Member{{ID: 2}, {ID: 3}, {ID: 4, Cluster: 7}, {ID: 5, State: placement.Leaving}, {ID: 6}} {
		g.session.others[m.name()] = &m
	}
	g.SetFounders(ids)
	for _, m := range g.Members() {
		if want := m.ID == 3; (m.State == placement.Live && m.Cluster == 7) != want {
			t.Errorf("listed as %+v", m)
		}
	}
}
