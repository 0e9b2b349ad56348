package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// cutVisitorFromHome parts regions a and c, which both reach the far copy in b. Gossip gets around the cut.
func (s roomScene) cutVisitorFromHome() (visitor *process) {
	for _, from := range s.where("c") {
		for _, to := range s.where("a") {
			from.route(to.id).suspect, to.route(from.id).suspect = true, true
		}
	}
	s.loses = func(k *packet) bool { return k.from.route(k.to).suspect }
	s.runFor(15 * time.Second)
	_, far := s.members()
	s.require(far.region == "b", "the far copy is not in b")
	return s.where("c")[0].proc
}

func TestAVisitorThatReachesOnlyTheFarCopyWrites(t *testing.T) {
	playInRoom(t, func(s roomScene) {
		visitor := s.cutVisitorFromHome()
		s.put(visitor, "x", 0)
		s.requireShown(visitor, "x", true)
	})
}

func TestAVisitorThatReachesOnlyTheFarCopyReadsAPlace(t *testing.T) {
	playInRoom(t, func(s roomScene) {
		home, _ := s.members()
		visitor := s.cutVisitorFromHome()
		s.put(home[0], "x", 0)
		var page *node.Reply
		visitor.run(func() { visitor.node.Index(1, room, "", nil, 5*time.Second, func(r node.Reply) { page = &r }) })
		s.stepUntil(func() bool { return page != nil })
		s.require(page.Status == register.OK, "the index fails")
		s.require(slices.ContainsFunc(page.Entries, func(e register.Entry) bool { return e.Name == room+"x" }), "the index lacks the object")
	})
}
