package node

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// findings are what a survey says of one shard. Health and SpaceHealth explain the words.
type findings struct {
	leaving                             bool // some member is
	lost, blocked, degraded             bool
	exposed, zoneExposed, regionExposed bool
	machineExposed                      bool
	away, noFarCopy                     bool
}

// shardJudge finds what a survey has to say of each shard. Most have the same seats as many others, and only the first of those is judged.
type shardJudge struct {
	placement.Cluster // with the servers as the plan will soon see them
	voters            voters
	regionOf          map[quorum.ServerID]string // two spellings of a name are one region here, though the plan takes them for two
	regions           int
	severalMachines   bool // the live servers are not all on one, as they are in a trial

	known map[string]findings
	key   []byte
}

func newShardJudge(v *Survey) *shardJudge {
	j := &shardJudge{Cluster: v.Cluster, voters: v.voters, regionOf: map[quorum.ServerID]string{}, known: map[string]findings{}}
	j.Servers = slices.Clone(j.Servers)
	lit, machines := map[string]bool{}, map[placement.Machine]bool{}
	for i, s := range j.Servers {
		j.regionOf[s.ID] = region.Key(s.Region)
		if !v.voters.unreachable.Has(s.ID) && !s.Sickness.Lasting {
			j.Servers[i].Sickness = health.Sickness{} // it may be well in a moment, and then take its share
		}
		if s.State == placement.Live {
			lit[j.regionOf[s.ID]], machines[s.Machine] = true, true
			j.Servers[i].For = max(s.For, timing.Active) // count the moves that are only being held back
		}
	}
	j.regions, j.severalMachines = max(v.Regions, len(lit)), len(machines) > 1 && !v.HasOlderPlanner()
	return j
}

func (j *shardJudge) judge(s seating, sp *space.Space) findings {
	if s.doubts != nil {
		return j.examine(s, sp)
	}
	// The key must have all that examine reads of a seating without doubts.
	j.key = append(j.key[:0], byte(len(s.Current.Members)), byte(len(s.Next.Members)), byte(len(s.Current.StandIns)))
	for _, members := range [...][]quorum.ServerID{s.Current.Members, s.Next.Members} {
		for _, id := range members {
			j.key = binary.LittleEndian.AppendUint64(j.key, uint64(id))
		}
	}
	for _, mark := range s.Current.StandIns {
		j.key = binary.LittleEndian.AppendUint64(j.key, uint64(mark.ID))
	}
	j.key = append(append(append(j.key, sp.Home...), 0), sp.Regions...)
	found, known := j.known[string(j.key)]
	if !known {
		found = j.examine(s, sp)
		j.known[string(j.key)] = found
	}
	return found
}

func (j *shardJudge) examine(s seating, sp *space.Space) (f findings) {
	home := sp.Home
	up, reached, voting := j.voters.having(s, voteCutOff), j.voters.having(s, voteTooLate), j.voters.having(s, voteCountable)
	copies := 0
	for _, id := range s.Members() {
		f.leaving = f.leaving || j.Server(id).State == placement.Leaving
		if voting(id) && s.Current.Has(id) && !s.lags(id) && (!s.Current.IsStandIn(id) || plant.Bug == "the health counts a stand-in as a copy") {
			copies++
		}
	}
	if f.lost = !s.Quorum(up); f.lost {
		return f
	}
	f.blocked = !s.Quorum(reached)
	f.degraded = copies < j.Replicas || len(j.voters.prospects.views(s)) > 1 || j.voters.split(s)
	f.exposed, f.zoneExposed = !j.voters.canLoseAny(s), dependsOnAZone(j.Cluster, s.View)
	f.machineExposed = j.severalMachines && dependsOnAMachine(j.Cluster, s.View)
	if (home == "" || plant.Bug == "a home is reported as a risk") && cmp.Or(len(sp.Regions.Names()), j.regions) >= 3 {
		f.regionExposed = !survivesAnyLoss(s.View, voting, func(a, b quorum.ServerID) bool { return j.regionOf[a] == j.regionOf[b] })
	}
	if home != "" && !f.blocked {
		atHome := func(id quorum.ServerID) bool { return j.Server(id).Region == home }
		f.away = !s.Quorum(func(id quorum.ServerID) bool { return reached(id) && atHome(id) })
		f.noFarCopy = !slices.ContainsFunc(s.Current.Members, func(id quorum.ServerID) bool { return reached(id) && !atHome(id) && !s.Current.IsStandIn(id) })
	}
	return f
}

// survivesAnyLoss reports whether the view keeps a quorum whichever member dies next, along with those
// that share its fate.
func survivesAnyLoss(v quorum.View, voting func(quorum.ServerID) bool, shareFate func(a, b quorum.ServerID) bool) bool {
	return !slices.ContainsFunc(v.Members(), func(lost quorum.ServerID) bool {
		return !v.Quorum(func(id quorum.ServerID) bool { return !shareFate(id, lost) && voting(id) })
	})
}
