package server

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// monitor is what the server remembers of its surveys.
type monitor struct {
	surveying sync.Mutex // one at a time, so that a crowd of callers takes one core at most

	mu     sync.Mutex
	latest api.Status

	unsettledAt time.Time // zero while settled
	mostMoving  int       // since then
	mostAt      time.Time

	wholeAt  time.Time // since when every shard has had all its copies, or zero
	wasWhole bool      // for wholeFor
}

// wholeFor is longer than it takes to notice that the server before this one has gone.
const wholeFor = 15 * time.Second

// note keeps a survey.
func (v *monitor) note(st api.Status, now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.latest = st
	v.wasWhole = v.wasWhole || !v.wholeAt.IsZero() && now.Sub(v.wholeAt) >= wholeFor
	going := func(row api.ServerStatus) bool {
		return row.Shards > 0 && row.State != api.Live && (row.State != api.Dead || row.Shards > row.HomeDark)
	}
	if st.CompleteButForDarkHomes() && !slices.ContainsFunc(st.Servers, going) {
		v.wholeAt = cmp.Or(v.wholeAt, now)
	} else {
		v.wholeAt = time.Time{}
	}
}

// Whole implements api.Backend.
func (s *Server) Whole() bool {
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	return s.monitor.wasWhole || !s.monitor.wholeAt.IsZero()
}

// WholeNow implements api.Backend.
func (s *Server) WholeNow() bool {
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	return !s.monitor.wholeAt.IsZero()
}

// progress notes a survey. It returns how long the cluster has been unsettled,
// and how much longer the moves would take at their pace so far, in seconds.
func (v *monitor) progress(st api.Status) (since, left float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if st.Settled || st.Cluster == "" {
		v.unsettledAt, v.mostMoving = time.Time{}, 0
		return 0, 0
	}
	v.unsettledAt = cmp.Or(v.unsettledAt, now)
	if st.Moving >= v.mostMoving {
		v.mostMoving, v.mostAt = st.Moving, now
	} else {
		left = now.Sub(v.mostAt).Seconds() * float64(st.Moving) / float64(v.mostMoving-st.Moving)
	}
	return now.Sub(v.unsettledAt).Seconds(), left
}

func (v *monitor) last() api.Status {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.latest
}

// runMonitor surveys the cluster for the metrics, and logs what has changed. A survey plans every
// shard, so a quiet cluster is surveyed seldom, and a scrape reads the last survey.
func (s *Server) runMonitor() {
	var before api.Status
	var members *liveList
	var views uint64
	var troubled []node.Trouble
	var warnedAt time.Time
	var took time.Duration
	for at := time.Now(); s.pulse(timing.IdleTick); {
		var entered uint64
		var nowTroubled []node.Trouble
		var silent []node.SilentMember
		s.event(func() {
			entered, nowTroubled, silent = s.node.Status().ViewsEntered(), s.node.Status().Troubles(), s.node.Status().SilentMembers()
		})
		if time.Since(warnedAt) >= timing.Report && s.warnOfSeats(silent) {
			warnedAt = time.Now()
		}
		if before.Settled && members == s.live.Load() && views == entered && slices.Equal(troubled, nowTroubled) && time.Since(at) < timing.Report {
			continue
		}
		if !before.Settled && before.Self.State == api.Live && time.Since(at) < restAfterSurvey(len(before.Servers), took) {
			continue
		}
		at, members, views, troubled = time.Now(), s.live.Load(), entered, nowTroubled
		now, _, err := s.survey()
		if err != nil {
			return
		}
		took = time.Since(at)
		s.monitor.note(now, at)
		// A server that has only just started takes those it hasn't met for dead.
		if before.Self.State != "" && before.Self.State != api.Waiting {
			s.logPeers(before.Servers, now.Servers)
			s.logSafety(before, now)
		}
		s.logWait(before, now)
		before = now
	}
}

// restAfterSurvey spaces the surveys of a cluster that is known to be unsettled. Up to node.UsualFleet, one is made at each pulse.
func restAfterSurvey(servers int, took time.Duration) time.Duration {
	return min(max(timing.IdleTick*time.Duration(servers)/node.UsualFleet/2, node.RestPerWork*took), timing.Gossip) - timing.Tick
}

// warnOfSeats names each server that should have been replaced by now, and reports whether there is one.
func (s *Server) warnOfSeats(silent []node.SilentMember) (warned bool) {
	for _, m := range silent {
		if m.For >= timing.Gossip && !m.InDarkRegion() {
			s.log.Warn("a silent peer still has seats", "peer", m.ID, "silent_for", m.For.Round(time.Second), "because", fmt.Sprint(m.Seats))
			warned = true
		}
	}
	return warned
}

func (s *Server) logPeers(before, now []api.ServerStatus) {
	was := map[string]api.ServerStatus{}
	for _, row := range before {
		was[row.ID] = row
	}
	for _, row := range now {
		old := was[row.ID]
		delete(was, row.ID)
		if row.State != old.State && (row.State == api.Leaving || row.State == api.Dead && old.State == api.Live) {
			s.trafficCollector.mark(row, row.State == api.Dead)
		}
		switch {
		case row.ID == s.self.ID || row.State == old.State || row.State == api.Waiting:
		case row.State == api.Dead:
			s.log.Warn("peer is dead", "peer", row.ID, "region", row.Region, "address", old.Address, "shards", row.Shards)
		default:
			s.log.Info("peer is "+string(row.State), "peer", row.ID, "region", row.Region, "address", cmp.Or(row.Address, old.Address))
		}
	}
	for _, row := range was {
		if row.State == api.Live { // stand-ins took its seats before gossip gave it up
			s.trafficCollector.mark(row, true)
		}
		s.log.Info("peer is gone, and no shard names it", "peer", row.ID, "region", row.Region)
	}
}

func (s *Server) logSafety(before, now api.Status) {
	switch {
	case len(now.Lost) > 0 && len(before.Lost) == 0:
		s.log.Error("shards have no majority that this server can reach; see 'theseus status'", "shards", len(now.Lost))
	case now.Settled && !before.Settled:
		s.log.Info("settled: every copy is on a live server", "took", time.Duration(before.UnsettledFor*float64(time.Second)+float64(timing.IdleTick)).Round(time.Second))
	case len(now.Lost) == 0 && len(before.Lost) > 0:
		s.log.Info("every shard has a majority again")
	}
}
