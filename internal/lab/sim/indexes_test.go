package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// One server has not heard that it lost its seat, and another has missed a write. They are a majority of the old view.
func TestAnIndexMergesOnlyTheAnswersOfOneView(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		behind, lagging, holder := s.member(0).machine, s.member(1).machine, s.member(2).machine
		s.loses = func(k *packet) bool { return k.to == behind.id }
		standIn := s.voteOut(behind.proc, time.Minute)
		s.loses = func(k *packet) bool {
			_, aboutAnObject := k.Body.(*register.Message)
			return k.to == behind.id || k.to == lagging.id && aboutAnObject
		}
		s.doTo(s.objects[0], standIn.id, opWrite)

		s.loses = func(k *packet) bool { return k.to == behind.id && k.from != lagging.proc }
		behind.proc.resume()
		s.require(behind.proc.node.Status().View(0).Epoch() < holder.proc.node.Status().View(0).Epoch(), "the server has heard of the new view")
		s.after(200*ms, func() { s.loses = nil })
		ended := false
		s.index(behind.proc, &indexer{}, callLimit, func(status register.Status) { ended = status == register.OK })
		s.awaitDone(callLimit, "the index", func() bool { return ended })
	})
}
