package server

import (
	"context"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/wait"
)

const (
	drainEvery = 5 * time.Second // progress reports
	spreadsIn  = 2 * time.Second // news, by gossip
)

// drain hands over the clients and the shards. It returns nil only once nothing
// depends on the data folder: this server has no vote, and no shard may need a
// copy that is only on its disk or on one that was set aside there.
func (s *Server) drain() error {
	began := time.Now()
	s.event(func() {
		s.node.Operator().Drain()
		s.announce(s.node.Status().State())
	})
	notice := s.cfg.notice()
	timeout := min(timing.Start, notice/3)
	var lingered <-chan struct{} // nil until the clients are told
	stranded, expectsKill := false, false
	for reported := began; ; {
		var shards, handedOn, disks int
		var bytes int64
		mayDepart := wait.Closed(lingered)
		if !s.event(func() {
			if !expectsKill && wait.Closed(s.asked.killed) {
				expectsKill = true
				s.node.Operator().ExpectKill(s.asked.noticeLeft(notice))
			}
			_, bytes = s.node.Status().Holding()
			if shards, handedOn = s.node.Status().Outstanding(); shards > 0 {
				return
			}
			if disks = s.aside.HoldUpDrain(); disks == 0 && mayDepart {
				s.node.Operator().Depart()
			}
		}) {
			return context.Cause(s.life)
		}
		waited := time.Since(began)
		s.store.KeepGarbage(waited < notice) // a drain that outlasts its notice may go on for days
		if lingered == nil && (shards == 0 || waited > timeout || waited > timing.AwaitNeighbours && s.regionHasRoom()) {
			lingered = s.leave(began)
		}
		if shards+disks == 0 && mayDepart {
			break
		}
		if shards > 0 && handedOn == shards && !stranded {
			s.log.Warn("the shards that are left have no majority. Their data is now on other servers too, and survives this one. "+
				"It stays to vote until their majority returns or 'theseus recover' has run", "shards", shards)
		}
		stranded = handedOn == shards
		if shards+disks > 0 && time.Since(reported) > drainEvery {
			reported = time.Now()
			s.log.Info("draining; this waits for other servers to take the shards, and SIGINT after a first signal stops it", "shards", shards, "bytes", bytes, "set_aside_disks", disks)
		}
		s.sleep(timing.Tick / 2)
	}

	s.depart()
	s.log.Info("drained; the disk can be wiped", "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// depart waits for the last clients and relayed requests to finish, and then tells
// gossip that the server has left.
func (s *Server) depart() {
	began, announced := time.Now(), false
	s.event(func() { announced = s.announceSaved() })
	ctx, cancel := context.WithTimeout(s.life, frontendsTimeout)
	defer cancel()
	s.frontends.shut(ctx)
	for emptied := time.Now(); time.Since(emptied) < timing.MaxRetire && s.sleep(timing.Tick/2); {
		quiet := false
		s.event(func() { quiet = s.now-s.lastRequest > timing.Retire && !s.node.Status().Relaying() })
		if quiet {
			break
		}
	}
	if age := time.Since(began); announced && age < spreadsIn { // the farewell would overtake that news
		s.sleep(spreadsIn - age)
	}
	leave, cancelLeave := context.WithTimeout(s.life, time.Second)
	defer cancelLeave()
	s.mesh.Leave(leave)
}

// regionHasRoom reports whether the region has as many servers staying as leaving.
func (s *Server) regionHasRoom() bool {
	count := map[placement.State]int{}
	for _, m := range s.mesh.Members() {
		if m.Region == s.self.Region {
			count[m.State]++
		}
	}
	return count[placement.Live] >= count[placement.Leaving]
}
