package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A shard has lost every copy. A recovery and its repeat at another server end before either hears of the other.
func TestAnInterruptedRecoveryAndItsRepeatLoseNoLaterWrite(t *testing.T) {
	for _, recoveries := range []int{1, 2} {
		playWith(t, withServers(6), func(s scene) {
			lost := s.installed().Members
			s.destroy(lost...)
			s.runFor(time.Minute)
			s.chains = nil // its oracle knows of no recovery
			asked := s.running()[:recoveries]
			for _, p := range asked {
				s.hearEveryone(p)
				s.awaitSalvage(p, lost)
			}
			var acknowledged []string
			for _, p := range asked {
				p.run(func() {
					_, err := p.node.Operator().Recover(lost)
					s.require(err == nil, fmt.Sprint("recover: ", err))
					name := fmt.Sprint("after-", p.id)
					p.do(node.Request{Op: node.Write, Name: name, Value: text("kept"), Timeout: callLimit}, func(r node.Reply) {
						if r.Status == register.OK {
							acknowledged = append(acknowledged, name)
						}
					})
				})
			}
			s.runFor(time.Minute)
			s.require(len(acknowledged) > 0, "no write was acknowledged")
			for _, name := range acknowledged {
				r := s.ask(asked[0], node.Request{Op: node.Read, Name: name})
				s.require(r.Status == register.OK, "a read fails")
				if string(r.Version.Value.Data) != "kept" {
					s.require(recoveries > 1, "a write is lost after a single recovery")
					s.failf("%s was acknowledged after the recovery, and reads as %q", name, r.Version.Value.Data)
				}
			}
		})
	}
}

// The two may choose different heirs, as when a survivor begins to drain between them.
func TestARecoveryGivesWayToALaterOne(t *testing.T) {
	playWith(t, withServers(6), func(s scene) {
		lost := s.installed().Members[:2]
		s.destroy(lost...)
		s.runFor(time.Minute)
		s.chains = nil // its oracle knows of no recovery
		first, second := s.running()[0], s.running()[1]
		for _, p := range []*process{first, second} {
			p.run(p.node.Operator().BeginRecovery)
			p.run(p.node.Operator().ExcludeRivals)
			s.awaitCensus(p)
			s.awaitSalvage(p, lost)
		}
		for _, p := range []*process{first, second} {
			p.run(func() {
				_, err := p.node.Operator().Recover(lost)
				s.require((err == nil) == (p == second), fmt.Sprintf("recover at %v: %v", p, err))
			})
		}
	})
}

// The first answer was under way while its sender may have been handed a copy.
func TestACensusCountsNoAnswerToAnEarlierOne(t *testing.T) {
	play(t, func(s scene) {
		p := s.running()[0]
		p.run(func() {
			p.node.Operator().BeginRecovery()
			p.node.Operator().AskUnheard()
			p.node.Operator().BeginRecovery()
		})
		s.runFor(50 * ms)
		p.run(func() {
			s.require(len(p.node.Operator().AskUnheard()) == 2, "a server counts as heard before it is asked")
		})
	})
}

// Both censuses end before either recovery has chosen an heir.
func TestAnInterruptedRecoveryOfAnEmptyShardForcesTheSameViewAsItsRepeat(t *testing.T) {
	playWith(t, withServers(6), func(s scene) {
		lost := s.installed().Members
		s.destroy(lost...)
		s.runFor(time.Minute)
		s.chains = nil // its oracle knows of no recovery
		first, second := s.running()[0], s.running()[1]
		s.hearEveryone(first)
		s.hearEveryone(second)
		s.awaitSalvage(first, lost)
		s.awaitSalvage(second, lost)
		for _, p := range []*process{first, second} {
			p.run(func() {
				shards, err := p.node.Operator().Recover(lost)
				s.require(len(shards) == 1, fmt.Sprint("recover: ", err))
			})
		}
		s.require(first.node.Status().View(0).Epoch() == second.node.Status().View(0).Epoch(), "they force rival views")
	})
}
