package server

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/frontend/dashboard"
	"github.com/theseus-mem/theseus/internal/mesh"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

// Each server keeps its own history. While somebody has the dashboard open, its server
// asks all the others for their traffic, and shows their answers to the previous request,
// so that a frozen server can't hold the page up.
const (
	overviewEvery = 400 * time.Millisecond // however many are looking
	reportLife    = 4 * time.Second
	floorShards   = 31 // looked at to find the typical one
	maxAskers     = 64

	trafficFrame = byte(peerpb.FrameType_FRAME_TYPE_TRAFFIC)
)

// trafficCollector gathers what the dashboard shows.
type trafficCollector struct {
	askers chan quorum.ServerID

	making   sync.Mutex
	overview []byte
	madeAt   time.Time
	askedAt  time.Time

	mu      sync.Mutex
	reports map[quorum.ServerID]report
	history dashboard.History
	marks   []dashboard.Mark // since the history's latest step
}

type report struct {
	at   time.Time
	json []byte // parsed only when shown, and so not on the loop
}

func newTrafficCollector() *trafficCollector {
	return &trafficCollector{askers: make(chan quorum.ServerID, maxAskers), reports: map[quorum.ServerID]report{}}
}

func (s *Server) serveOverview(w http.ResponseWriter, _ *http.Request) {
	overview, err := s.overview()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(overview) // a failure means that the client has gone
}

func (s *Server) overview() ([]byte, error) {
	l := s.trafficCollector
	l.making.Lock()
	defer l.making.Unlock()
	if time.Since(l.madeAt) < overviewEvery {
		return l.overview, nil
	}
	if time.Since(l.askedAt) >= timing.IdleTick {
		l.askedAt = time.Now()
		for _, m := range s.mesh.Members() {
			if m.ID != s.store.ID() {
				s.mesh.Send(m.ID, mesh.LaneValue, []byte{trafficFrame}, nil)
			}
		}
	}
	status, health, err := s.survey()
	if err != nil {
		return nil, err
	}
	traffic := l.fresh()
	traffic[s.store.ID()] = s.traffic()
	page := dashboard.NewOverview(s.self.ID, status, health.Moves, traffic)
	for _, m := range s.mesh.Members() {
		if s.mesh.Peer(m.ID).Suspect {
			page.Suspects = append(page.Suspects, m.ID.String())
		}
	}
	overview, err := json.Marshal(page)
	if err == nil {
		l.overview, l.madeAt = overview, time.Now()
	}
	return overview, err
}

// receive takes the body of a traffic frame: a report, or nothing to ask for one.
func (l *trafficCollector) receive(from quorum.ServerID, body []byte) {
	if len(body) == 0 {
		select {
		case l.askers <- from:
		default: // it will ask again
		}
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reports[from] = report{time.Now(), body}
}

func (l *trafficCollector) fresh() map[quorum.ServerID]dashboard.Traffic {
	l.mu.Lock()
	maps.DeleteFunc(l.reports, func(_ quorum.ServerID, r report) bool { return time.Since(r.at) > reportLife })
	reports := maps.Clone(l.reports)
	l.mu.Unlock()
	traffic := map[quorum.ServerID]dashboard.Traffic{}
	for id, r := range reports {
		var t dashboard.Traffic
		if json.Unmarshal(r.json, &t) == nil {
			traffic[id] = t
		}
	}
	return traffic
}

func (s *Server) answerTrafficCollectors() {
	var answer []byte
	var madeAt time.Time
	for {
		select {
		case <-s.life.Done():
			return
		case asker := <-s.trafficCollector.askers:
			if time.Since(madeAt) >= overviewEvery {
				answer, _ = json.Marshal(s.traffic()) // it holds nothing that JSON can't
				madeAt = time.Now()
			}
			s.mesh.Send(asker, mesh.LaneValue, []byte{trafficFrame}, answer)
		}
	}
}

func (s *Server) traffic() dashboard.Traffic {
	var sample dashboard.Sample
	var floor time.Duration
	s.event(func() { sample, floor = s.sampler.Take(s.now), s.floor() })
	t := sample.Traffic(floor)
	s.trafficCollector.mu.Lock()
	defer s.trafficCollector.mu.Unlock()
	t.History = s.trafficCollector.history
	return t
}

func (s *Server) keepHistory() {
	var copied uint64
	for l := s.trafficCollector; s.pulse(dashboard.StepLength); {
		t, total := s.traffic(), s.metrics.copiedInRegion.Load()+s.metrics.copiedAcrossRegions.Load()
		l.mu.Lock()
		l.history, l.marks, copied = l.history.Then(t, total-copied, l.marks), nil, total
		l.mu.Unlock()
	}
}

func (l *trafficCollector) mark(server api.ServerStatus, died bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.marks = append(l.marks, dashboard.Mark{Server: server.ID, Region: server.Region, Died: died})
}

// floor is the round trip to the nearest majority of a typical shard's copies that are up.
func (s *Server) floor() time.Duration {
	var floors []time.Duration
	for i := range min(floorShards, s.node.Status().Shards()) {
		members := s.node.Status().View(quorum.Shard(i)).Current.Members
		var trips []time.Duration
		for _, id := range members {
			if p := s.mesh.Peer(id); !p.Suspect {
				trips = append(trips, p.RTT)
			}
		}
		if slices.Sort(trips); len(trips) > len(members)/2 {
			floors = append(floors, trips[len(members)/2])
		}
	}
	if slices.Sort(floors); len(floors) == 0 {
		return 0
	}
	return floors[len(floors)/2]
}
