package sim

import (
	"slices"
	"testing"
	"time"
)

// A server with no seat runs a recovery, and is destroyed before its next tick. Its clock's new era goes
// out with any message, so the forced view must have left in the same event.
func TestAForcedViewOutlivesTheServerThatForcedIt(t *testing.T) {
	playWith(t, withServers(4), func(s scene) {
		members := slices.Clone(s.chains[0].installed.Members)
		survivor := s.listener(members[0])
		spare := s.awaitMachine(func(m *machine) bool { return !slices.Contains(members, m.id) }).proc
		s.do(survivor.id, opWrite)
		s.destroy(members[1:]...)
		s.runFor(time.Minute)

		lost := members[1:]
		s.hearEveryone(spare)
		s.awaitSalvage(spare, lost)
		chains := s.chains
		s.chains = nil // no majority chooses what it is about to enter
		_, err := spare.node.Operator().Recover(lost)
		s.chains = chains
		s.require(err == nil, "the recovery was refused")
		c, forced := chains[0], spare.node.Status().View(0)
		c.configs, c.proposals, c.putForward = append(c.configs, forced.Current), nil, nil
		c.installed, c.retired, c.leap = forced.Current, len(c.configs)-1, forced.Current.Number-uint64(len(c.configs))
		spare.run(spare.node.Operator().SpreadViews)

		s.require(survivor.node.Status().View(0).Epoch() < forced.Epoch(), "the survivor has the view before it was sent")
		s.destroy(spare.id)
		s.runFor(time.Second)
		s.require(survivor.node.Status().View(0).Epoch() >= forced.Epoch(), "the survivor lacks the forced view")
	})
}
