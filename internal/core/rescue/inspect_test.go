package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// darkHome is a fleet in which only server 1 runs. It has each server's region.
type darkHome struct {
	Fleet
	regions map[quorum.ServerID]string
}

func (darkHome) Gone(id quorum.ServerID) bool           { return id != 1 }
func (f darkHome) LastRegion(id quorum.ServerID) string { return f.regions[id] }

func TestOnlyAWholeAndProvenMemberInAnotherRegionKnowsOfRefusals(t *testing.T) {
	type loss struct {
		survive    space.Survive
		regions    map[quorum.ServerID]string
		standIns   []quorum.StandIn
		catchingUp quorum.Set
	}
	const plain = "a far copy survives its home"
	for what, change := range map[string]func(*loss){
		plain:                          func(*loss) {},
		"the space survives no region": func(l *loss) { l.survive = space.Spread },
		"it is catching up":            func(l *loss) { l.catchingUp.Add(1) },
		"it is a stand-in":             func(l *loss) { l.standIns = []quorum.StandIn{{ID: 1, For: 4}} },
		"it is at home":                func(l *loss) { l.regions[1] = "home" },
		"a lost server was elsewhere":  func(l *loss) { l.regions[3] = "far" },
		"a lost server has no region":  func(l *loss) { delete(l.regions, 3) },
	} {
		l := loss{survive: space.Region, regions: map[quorum.ServerID]string{1: "far", 2: "home", 3: "home"}}
		change(&l)
		view := stable(2, 1, 2, 3)
		view.Current.StandIns = l.standIns
		s := newDiskStage(view, false)
		s.space.Survive, s.rescue.catchingUp = l.survive, l.catchingUp
		r := NewRecovery(1, darkHome{regions: l.regions}, []*Shard{s.rescue})
		if knows := r.knowsRefusals(s.rescue, quorum.Set{2, 3}); knows != (what == plain) {
			t.Errorf("%s: knowsRefusals is %v", what, knows)
		}
	}
}
