package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// largeValues has one shard with three copies, and a server that has none.
func largeValues() mix {
	m := withHeartbeats(4, 1)
	m.Objects, m.Padding = 6, 200_000/len(padding)
	return m
}

func (s scene) writePadded(at *process) {
	for _, o := range s.objects {
		for len(at.disk.objects[o.index].Value.Data) < s.mix.Padding {
			s.doTo(o, at.id, opWrite)
		}
	}
}

// requireLagging checks that every server counts a member as missing, or with nil that none does.
func (s scene) requireLagging(member *process) {
	for _, p := range s.running() {
		h := p.node.Status().Health()
		if member == nil && (!h.Settled() || len(h.Exposed)+len(h.Lagging) > 0) ||
			member != nil && (h.Settled() || len(h.Degraded) != 1 || len(h.Exposed) != 1 || h.Lagging[member.id] != 1 || len(h.Lagging) != 1) {
			s.failf("to %v, %v are short of a copy, %v are exposed and %v lag", p, h.Degraded, h.Exposed, h.Lagging)
		}
	}
}

func TestALaggingCopyCountsAsMissingUntilItHasCaughtUp(t *testing.T) {
	playWith(t, largeValues(), func(s scene) {
		s.runFor(5 * time.Second)
		thin := s.member(2)
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			return k.to == thin.id && (ok && len(m.Value.Data) > 0 || is[*reconfig.Values](k))
		}
		s.writePadded(s.member(0))
		s.runFor(5 * time.Second)
		for range 30 { // long after the last write, and through comparisons that fail
			s.requireLagging(thin)
			s.runFor(time.Second)
		}
		s.loses = nil
		s.runFor(15 * time.Second)
		s.requireLagging(nil)
		for _, o := range s.objects {
			s.require(thin.disk.objects[o.index].Tag == s.member(0).disk.objects[o.index].Tag, "the copy counts, though it lacks a write")
		}
	})
}

func TestACopyThatGetsItsWritesNeverCountsAsLagging(t *testing.T) {
	playWith(t, largeValues(), func(s scene) {
		s.runFor(5 * time.Second)
		for i := range 200 {
			s.doTo(s.objects[i%len(s.objects)], s.member(i%3).id, opWrite)
			s.requireLagging(nil)
		}
	})
}

func TestACopyCountsAgainOnceItsLateValuesHaveCome(t *testing.T) {
	playWith(t, largeValues(), func(s scene) {
		s.runFor(5 * time.Second)
		thin := s.member(2)
		var late []*packet
		s.loses = func(k *packet) bool {
			if m, ok := k.Body.(*register.Message); ok && k.to == thin.id && len(m.Value.Data) > 0 {
				late = append(late, k)
				return true
			}
			return k.to == thin.id && is[*reconfig.Listing](k) // so no comparison ends
		}
		s.writePadded(s.member(0))
		s.runFor(5 * time.Second)
		s.requireLagging(thin)
		for _, k := range late {
			s.deliver(k)
		}
		s.runFor(3 * time.Second)
		s.requireLagging(nil)
		s.loses = nil
	})
}

func TestTheShardsThatLackNothingAreSoonCleared(t *testing.T) {
	m := largeValues()
	m.Servers, m.Shards, m.CopyRate = 3, 1024, 100<<20
	playWith(t, m, func(s scene) {
		for _, p := range s.running() {
			for _, other := range s.running() {
				p.route(other.id).calm = 50 * ms
			}
		}
		thin := s.member(2)
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			return ok && k.to == thin.id && len(m.Value.Data) > 0
		}
		s.writePadded(s.member(0))
		s.loses = nil
		s.runFor(7 * time.Second) // half of what the usual number of comparisons would need
		s.requireLagging(nil)
		for _, o := range s.objects {
			s.require(thin.disk.objects[o.index].Tag == s.member(0).disk.objects[o.index].Tag, "the copy counts, though it lacks a write")
		}
	})
}
