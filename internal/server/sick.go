package server

import (
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh"
)

// Avoided implements api.Membership.
func (s *Server) Avoided() bool { return s.avoided.Load() || s.RegionSlow() }

// RegionSlow implements api.Membership.
func (s *Server) RegionSlow() bool { return s.regionSlow.Load() }

// Strained implements api.Membership.
func (s *Server) Strained() bool { return s.strained.Load() }

// announceSickness runs in a turn of the engine.
func (s *Server) announceSickness() {
	now, before := s.node.Status().Sickness(), s.sickness
	if now == before {
		return
	}
	s.sickness = now
	s.mesh.Announce(func(self *mesh.Member) { self.Sickness = now })
	s.noteAvoided()
	if now.Lagging && !before.Lagging {
		s.log.Warn("this server is much slower than those of the other regions. If most of its region is, clients go to another")
	} else if before.Lagging && !now.Lagging {
		s.log.Info("this server no longer asks that clients go to another region")
	}
	if now.Strained && !before.Strained {
		s.log.Info("this server is slower than the others of its region, and sends its clients to them", s.measures()...)
	} else if before.Strained && !now.Strained {
		s.log.Info("this server takes clients again")
	}
	switch {
	case !now.Sick() && !before.Sick():
	case !now.Sick():
		s.log.Info("this server is well again")
	case now.Lasting && !before.Lasting:
		s.log.Warn("this server is still sick, and gives up its shards if its region has room for them", s.diagnosis()...)
	case !before.Sick():
		s.log.Warn("this server is sick: it is much slower than the others of its region, so calls go around it", s.diagnosis()...)
	}
}

// diagnosis is the verdict's reason and the measures behind it, as a log's attributes.
func (s *Server) diagnosis() []any {
	return append([]any{"reason", s.sickness.Cause.Reason()}, s.measures()...)
}

func (s *Server) measures() []any {
	signs := s.node.Status().Signs()
	return []any{
		"link_ms", signs.Link.Milliseconds(), "losses_ms", signs.Lossy.Milliseconds(), "timers_ms", signs.Timers.Milliseconds(), "disk_ms", signs.Disk.Milliseconds(),
		"work", signs.Own.Work, "busy", signs.Own.Busy, "copying", signs.Own.Copying,
		"neighbour_ms", signs.Like.Late.Milliseconds(), "neighbour_wait_ms", signs.Like.Wait.Milliseconds(), "neighbour_work", signs.Like.Work, "neighbour_busy", signs.Like.Busy}
}

// noteAvoided runs in a turn of the engine. A starved server's turns are long, so its clients mustn't wait for another.
func (s *Server) noteAvoided() {
	avoided := (s.sickness.Sick() || s.sickness.Strained) && avoidedByClients(s.mesh.Members()).Has(s.store.ID())
	s.avoided.Store(avoided && s.sickness.Sick())
	s.strained.Store(avoided && s.sickness.Strained)
}

// slowRegions has those that clients should leave, because most of their servers lag.
// There are none unless most regions are well, and have more servers than the slow ones.
func slowRegions(running []mesh.Member) map[string]bool {
	type census struct{ live, lagging, well int }
	regions := map[string]census{}
	for _, m := range running {
		if r := regions[m.Region]; m.State == placement.Live {
			if r.live++; m.Sickness.Lagging {
				r.lagging++
			} else if !m.Sickness.Sick() {
				r.well++
			}
			regions[m.Region] = r
		}
	}
	slow, well, spare := map[string]bool{}, 0, 0
	for name, r := range regions {
		if 2*r.lagging > r.live {
			slow[name], spare = true, spare-r.live
		} else if 2*r.well >= r.live {
			well, spare = well+1, spare+r.well
		}
	}
	if 2*well <= len(regions) || spare <= 0 {
		return nil
	}
	return slow
}

// avoidedByClients lists the sick servers whose clients have somewhere better to go. That is their own region, if at
// least half of it is well. Another region is far, and so is only for the clients of a server that hardly serves them.
// It also lists all the servers of a slow region, and the strained ones of a region that keeps at least half.
func avoidedByClients(running []mesh.Member) (avoided quorum.Set) {
	lead, leadOfAll := map[string]int{}, 0 // of the well over the sick
	strained := map[string]int{}           // of the well
	for _, m := range running {
		vote := 1
		if m.State != placement.Live {
			continue
		} else if m.Sickness.Sick() {
			vote = -1
		} else if m.Sickness.Strained {
			strained[m.Region]++
		}
		lead[m.Region], leadOfAll = lead[m.Region]+vote, leadOfAll+vote
	}
	slow := slowRegions(running)
	for _, m := range running {
		s := m.Sickness
		grave := s.Cut || s.Cause == health.Flapping || s.Lasting && s.Cause != health.SlowDisk
		relieved := s.Strained && lead[m.Region] >= 2*strained[m.Region]
		if m.State == placement.Live && (slow[m.Region] || relieved || s.Sick() && (lead[m.Region] >= 0 || grave && leadOfAll > 0)) {
			avoided.Add(m.ID)
		}
	}
	return avoided
}
