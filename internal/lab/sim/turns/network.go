package turns

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// links is what a server knows of the others.
type links struct {
	met     []*server // that it has shaken hands with
	members []node.Member
}

func (w *world) isCut(a, b *machine) bool { return max(a.cutUntil, b.cutUntil) > w.now }

func (s *server) SendFrame(to quorum.ServerID, e node.Envelope, head, body []byte) bool {
	if s.Stopped() {
		s.w.failf("%v sends a frame after it has stopped", s)
	}
	if s.w.trace != nil {
		s.w.logf("%v -> s%d shard %d %T %.300s", s, int(to), e.Shard, e.Body, describe(e.Body))
	}
	s.transmit(to, slices.Concat(head, body))
	return true
}

func describe(body any) string {
	if m, ok := body.(interface{ String() string }); ok {
		return m.String()
	}
	return ""
}

func (s *server) Connect(to quorum.ServerID) { s.transmit(to, nil) }

// transmit opens a link if it must. The frame is only lent to its receiver, and is spoiled afterwards.
func (s *server) transmit(id quorum.ServerID, frame []byte) {
	w, to, progress := s.w, s.w.machines[id-1], s.disk.progress
	if w.isCut(s.machine, to) || w.stormy && w.chance(w.Loss) {
		return
	}
	delay := w.Latency/2 + w.upTo(w.Latency/2)
	if w.stormy && w.chance(w.Straggle) {
		delay += w.spell(30 * w.Latency)
	}
	w.after(delay, func() {
		peer := to.server
		if peer == nil {
			return
		}
		peer.event(func() {
			if !peer.greet(s) || frame == nil || !peer.node.NoteProgress(s.id, s.lineage.Running().Boot, progress) {
				return
			}
			if err := peer.engine.Receive(s.id, frame, func(node.Envelope) bool { return true }); err != nil {
				w.failf("%v can't read a frame of %v: %w", peer, s, err)
			}
			clear(frame)
		})
	})
}

// greet reports whether there is a link. Each end checks the other's disk before it hears anything.
func (s *server) greet(peer *server) bool {
	if slices.Contains(s.met, peer) {
		return true
	}
	if peer.Stopped() {
		return false
	}
	if !s.node.Meet(peer.id, peer.node.Status().Side()) || !s.node.Admit(peer.id, peer.lineage) {
		s.w.failf("%v refuses the honest disk of %v", s, peer)
	}
	s.met = append(s.met, peer)
	peer.event(func() {
		if peer.greet(s) {
			peer.node.DiskCheckedBy(s.id)
		}
	})
	return true
}

func (s *server) Linked() (ids []quorum.ServerID) {
	for _, peer := range s.met {
		if !peer.dead {
			ids = append(ids, peer.id)
		}
	}
	return ids
}

func (s *server) Peer(id quorum.ServerID) health.Peer {
	rtt := 2 * s.w.Latency
	return health.Peer{RTT: rtt, Timeout: rtt + rtt/2 + 2*s.w.TurnGap + 10*ms, Suspect: s.w.machines[id-1].server == nil}
}

func (s *server) Search(_ quorum.ServerID, done func(live quorum.Set)) {
	s.w.after(s.w.spell(1000*ms), func() {
		s.event(func() {
			var live quorum.Set
			for _, m := range s.hearOfMembers() {
				if m.ID != s.id && m.Cluster != 0 {
					live.Add(m.ID)
				}
			}
			s.node.Run(func() { done(live) })
		})
	})
}

func (s *server) hearOfMembers() []node.Member {
	var members []node.Member
	for _, peer := range s.w.running() {
		if n := peer.node; peer == s || !s.w.isCut(s.machine, peer.machine) {
			members = append(members, node.Member{ID: peer.id, Region: peer.region, Cluster: n.Status().Cluster(), State: n.Status().State()})
		}
	}
	if !slices.Equal(members, s.members) {
		s.members = members
		s.node.SetMembers(members)
	}
	return members
}

// gossip also takes away the servers whose drains have ended.
func (w *world) gossip() {
	for _, s := range w.running() {
		if s.draining && s.node.Status().Ready() {
			if shards, _ := s.node.Status().Outstanding(); shards == 0 {
				w.mark("drained and wiped")
				s.gone = true
				s.end()
				continue
			}
		}
		s.event(func() { s.hearOfMembers() })
	}
	w.after(100*ms, w.gossip)
}
