package server

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/mesh"
)

var errRival = errors.New("one end has met the followers of a rival recovery")

// meet is node.Node.Meet, and logs what that changes. It runs in a turn of the engine, as does the next.
func (s *Server) meet(peer mesh.Hello) (mayLink bool) {
	before, wasHalted := s.node.Status().Rivals()
	mayLink = s.node.Meet(peer.ID, peer.Side)
	s.mesh.SetSide(s.node.Status().Side()) // for the answer
	switch now, halted := s.node.Status().Rivals(); {
	case halted && !wasHalted:
		s.log.Error("halted, since a peer follows a rival recovery, and nothing shows which was the later; see 'theseus status'", "peer", peer.ID)
	case wasHalted && !halted:
		s.log.Info("going on, since the followers of the rival recovery have given way")
	case len(now) > len(before):
		s.log.Warn("refused a server that follows a rival recovery; see 'theseus status'", "peer", peer.ID)
	}
	return mayLink
}

func (s *Server) reportRivals(r *api.Report) {
	var rivals []quorum.ServerID
	if rivals, r.Halted = s.node.Status().Rivals(); len(rivals) == 0 {
		return
	}
	for _, id := range rivals {
		r.Rivals = append(r.Rivals, id.String())
	}
	word := s.node.Status().WayOut()
	r.GiveWay, r.SpacesClash = formatWord(word), s.node.Status().SpacesClash()
	for _, sp := range s.node.Status().Spaces().All() {
		if word.Spaces&rollback.SpaceBit(sp.Number) != 0 {
			r.Contested = append(r.Contested, cmp.Or(sp.Name, space.Default))
		}
	}
}

// formatWord adds a checksum, since a mistyped word could give up other spaces.
func formatWord(w rollback.Word) string {
	text := fmt.Sprintf("%x-%x", w.Recovery, w.Spaces)
	return fmt.Sprintf("%s-%08x", text, crc32.ChecksumIEEE([]byte(text)))
}

func parseWord(text string) (w rollback.Word, err error) {
	if _, err := fmt.Sscanf(text, "%x-%x", &w.Recovery, &w.Spaces); text != "" && (err != nil || formatWord(w) != text) {
		return rollback.Word{}, fmt.Errorf("--give-way: %.80q is not a word that 'theseus status' prints", text)
	}
	return w, nil
}

// takeWord passes --give-way to a node that is about to be made.
func (s *Server) takeWord(saved *node.Config) {
	saved.GiveWay, _ = parseWord(s.cfg.GiveWay) // validate has checked it
	if saved.ClusterConfig.Recoveries.Heed(saved.GiveWay) {
		s.log.Warn("giving way to a rival recovery; this server keeps its copies of the other spaces, or sets its disk aside if each side has made a space")
	} else if s.cfg.GiveWay != "" {
		s.log.Info("--give-way changes nothing, as this disk doesn't follow that recovery, or has given way already")
	}
}
