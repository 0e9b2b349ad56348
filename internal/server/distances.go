package server

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/mesh"
	"github.com/theseus-mem/theseus/internal/wait"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

// Only a region's own servers know how far it is from the others. So a server that must choose a space's regions asks a few of each.

const (
	distancesFrame = byte(peerpb.FrameType_FRAME_TYPE_DISTANCES)
	// surveyorsPerRegion are asked, in case one is dead or slow.
	surveyorsPerRegion = 2
	// leastSurvey lets new links take several samples. The first may have waited for a core.
	leastSurvey = timing.Retry
)

// distanceSurvey has what peers have said of the distances between regions.
type distanceSurvey struct {
	mu       sync.Mutex
	beganAt  time.Time
	measured placement.Distances
}

// chooseRegions suggests a list for a space that has been given neither a list nor a home. It may be empty.
func (s *Server) chooseRegions(ctx context.Context, replicas int) space.Regions {
	running, servers := s.mesh.Members(), map[string]int{}
	for _, m := range running {
		if m.State != placement.Leaving && region.Check(m.Region) == nil {
			servers[m.Region]++
		}
	}
	regions := slices.Sorted(maps.Keys(servers))
	_, _, mistyped := region.Clash(regions)
	if len(regions) <= placement.ChosenRegions || mistyped || slices.ContainsFunc(running, func(m mesh.Member) bool { return m.OlderPlanner }) {
		return ""
	}
	patience := timing.Gossip
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	for began := time.Now(); ; {
		measured, age := s.distances.sofar()
		if age >= leastSurvey && measured.Cover(regions) || time.Since(began) >= patience {
			return measured.Choose(servers, replicas)
		}
		s.distances.note(s.cfg.Region, s.measureDistances())
		for _, id := range surveyors(running) {
			if id != s.store.ID() {
				s.mesh.Send(id, mesh.LaneValue, []byte{distancesFrame}, nil)
			}
		}
		if !wait.Sleep(ctx, timing.Tick) {
			return ""
		}
	}
}

// sofar begins a survey, unless one is recent: a script that makes many spaces need not wait for each.
func (d *distanceSurvey) sofar() (measured placement.Distances, age time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.measured == nil || time.Since(d.beganAt) > timing.Partition {
		d.measured, d.beganAt = placement.Distances{}, time.Now()
	}
	return maps.Clone(d.measured), time.Since(d.beganAt)
}

func (d *distanceSurvey) note(from string, trips map[string]time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for to, trip := range trips {
		if d.measured != nil && to != from {
			d.measured.Note(from, to, trip)
		}
	}
}

func surveyors(running []mesh.Member) (ids []quorum.ServerID) {
	taken := map[string]int{}
	for _, m := range running {
		if m.State != placement.Leaving && taken[m.Region] < surveyorsPerRegion {
			taken[m.Region]++
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// measureDistances returns those that are known, and opens the links that will measure the rest.
func (s *Server) measureDistances() map[string]time.Duration {
	running := s.mesh.Members()
	for _, id := range surveyors(running) {
		if id != s.store.ID() {
			s.mesh.Connect(id)
		}
	}
	return s.mesh.Distances(stayingRegions(running, s.cfg.Region))
}

// receiveDistances takes the body of a distances frame: a report, or nothing to ask for one.
func (s *Server) receiveDistances(from *mesh.Hello, body []byte) {
	var trips map[string]time.Duration
	if len(body) == 0 {
		report, _ := json.Marshal(s.measureDistances()) // which can't fail
		s.mesh.Send(from.ID, mesh.LaneValue, []byte{distancesFrame}, report)
	} else if json.Unmarshal(body, &trips) == nil {
		s.distances.note(from.Region, trips)
	}
}
