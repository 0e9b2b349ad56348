package server

import (
	"errors"

	"github.com/theseus-mem/theseus/internal/mesh"
)

var errRival = errors.New("one end has met the followers of a rival recovery")

// meet is node.Node.Meet, and logs what that changes. It runs in a turn of the engine, as does the next.
func (s *Server) meet(peer mesh.Hello) (mayLink bool) {
	before, wasHalted := s.node.Rivals()
	mayLink = s.node.Meet(peer.ID, peer.Side)
	s.mesh.SetSide(s.node.Side()) // for the answer
	switch now, halted := s.node.Rivals(); {
	case halted && !wasHalted:
		s.log.Error("halted, since a peer follows a rival recovery, and nothing shows which was the later; see 'theseus status'", "peer", peer.ID)
	case wasHalted && !halted:
		s.log.Info("going on, since the followers of the rival recovery have given way")
	case len(now) > len(before):
		s.log.Warn("refused a server that follows a rival recovery; see 'theseus status'", "peer", peer.ID)
	}
	return mayLink
}

func (s *Server) rivals() (ids []string, halted bool) {
	rivals, halted := s.node.Rivals()
	for _, id := range rivals {
		ids = append(ids, id.String())
	}
	return ids, halted
}
