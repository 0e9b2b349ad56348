package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
)

// A server can be short of CPU while its neighbours are not: it holds a hot object, or its host
// is busy. It must go on storing every write, but others can do the rest of its work.
//
//   - Every reply says how long requests are queueing at its sender, and relays prefer a member
//     with a shorter queue, as in C3 (Suresh et al., 2015).
//   - Every heartbeat says how long syncs are taking at its sender, and coordinators leave a slow
//     member out of their nearest quorum.
//   - If that isn't enough, the server's frontend sends some of its own clients to relays.
//
// All of this is a hint.
const (
	// leastQueueing is the shortest wait that is reported. Every server has shorter ones now and then.
	leastQueueing = 100 * time.Millisecond
	// slowSync is the shortest sync that is reported.
	slowSync = 150 * time.Millisecond
	// outpacedAt is the wait at which a server looks for others to take its clients.
	outpacedAt = 150 * time.Millisecond
	// A report fades to nothing over queueingFades, so that a relay tries the server again.
	queueingFades = 2 * time.Second
)

// queueing is another server's latest report.
type queueing struct {
	wait, heardAt time.Duration
}

// recent is the wait as reported, unless there has been time to ask again.
func (q queueing) recent(now time.Duration) time.Duration {
	if now-q.heardAt > 2*queueingFades {
		return 0
	}
	return q.wait
}

func (q queueing) faded(now time.Duration) time.Duration {
	return q.wait / time.Millisecond * max(queueingFades-(now-q.heardAt), 0) / (queueingFades / time.Millisecond)
}

// syncLag is how long this server's syncs are taking, or zero if not long.
func (s *scheduler) syncLag() time.Duration {
	lag, since := s.usualSync, s.Now()-s.syncingSince
	if s.synced < s.written {
		lag = max(lag, since)
	} else if since > lag {
		return 0 // the disk has been idle for longer than that
	}
	if lag < slowSync {
		return 0
	}
	return lag
}

// queueing is how long requests are waiting for this server's processors or its disk, or zero if not long.
func (a *admitter) queueing() time.Duration {
	wait := a.syncLag()
	if !a.spent() {
		return wait
	}
	for _, l := range a.all() {
		if arrived, ok := l.Admissible(a.Now()); ok && a.Now()-arrived >= leastQueueing {
			wait = max(wait, a.Now()-arrived)
		}
	}
	return wait
}

// Overloaded reports whether requests have lately had to queue at this server, for whatever reason.
func (n *Node) Overloaded() bool {
	at := n.admitter.queuedAt
	return at != 0 && n.env.Now()-at < queueingFades
}

// Outpaced reports whether requests queue at this server, and most other servers
// of its region report no queue. When all are overloaded, none is outpaced:
// moving clients about would then only add hops and handshakes.
func (n *Node) Outpaced() bool {
	wait, members := n.admitter.queueing(), n.members
	if wait < outpacedAt {
		return false
	}
	lead := 0
	for _, m := range members.running {
		switch {
		case m.ID == members.id || m.Region != members.region || m.State != placement.Live:
		case members.server(m.ID).queueing.recent(n.env.Now()) == 0:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}
