package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/frontend/dashboard"
	"github.com/theseus-mem/theseus/internal/mesh"
	"github.com/theseus-mem/theseus/internal/top"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Top implements api.Admin. It goes on without the servers that haven't answered in time.
func (s *Server) Top(ctx context.Context) (api.Top, error) {
	patience := timing.Stall
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	asked := s.askForTraffic()
	awaited := func(m mesh.Member) bool {
		return m.ID != s.store.ID() && !s.mesh.Peer(m.ID).Suspect && !s.trafficCollector.answeredSince(m.ID, asked)
	}
	for slices.ContainsFunc(s.mesh.Members(), awaited) && wait.Sleep(ctx, timing.FastPoll) {
	}
	return s.sumTop(s.allTraffic()), nil
}

func (s *Server) sumTop(traffic map[quorum.ServerID]dashboard.Traffic) api.Top {
	missing := map[string]bool{}
	for _, m := range s.mesh.Members() {
		missing[m.ID.String()] = true
	}
	for _, row := range s.monitor.last().Servers { // one that gossip has given up may only be cut off from here
		missing[row.ID] = true
	}
	var reports []api.Top
	for id, t := range traffic {
		if t.Top != nil {
			reports = append(reports, *t.Top)
			delete(missing, id.String())
		}
	}
	sum := top.Sum(reports)
	sum.Servers, sum.Missing = len(reports), slices.AppendSeq(sum.Missing, maps.Keys(missing))
	slices.Sort(sum.Missing)
	return sum
}

// openBackend counts the calls of clients that have no pass to do that.
type openBackend struct {
	*Server
	counted api.Objects
}

func (b openBackend) Do(req api.Request, done func(api.Result)) { b.counted.Do(req, done) }

func (b openBackend) List(ctx context.Context, prefix, cursor string, limit int) (api.Page, error) {
	return b.counted.List(ctx, prefix, cursor, limit)
}
