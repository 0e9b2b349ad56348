package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// loseAdd leaves every server stopped, in the middle of an add to a counter. The proposal is
// chosen, and unreadable on the first `accepted` members, which alone have it. Only learner has stored its version.
func (s scene) loseAdd(accepted int) (o *counter, learner *process, before otherObject) {
	o, learner = s.addCounter(), s.member(1)
	s.require(s.succeedsAt(s.member(0), s.newCounterCall(o, writeCounter)), "the write has failed")
	before = learner.disk.others[o.name]
	s.attemptAt(s.member(0), s.newCounterCall(o, addTo), time.Second)
	for learner.disk.others[o.name].Tag == before.Tag {
		s.runFor(ms)
	}
	proposal := learner.disk.others[proposalOf(o)]
	proposal.damaged, o.recordDamaged = true, true
	s.loses = func(*packet) bool { return true }
	for i := range s.mix.Replicas {
		m := s.machines[s.installed().Members[i]-1]
		s.stop(m)
		if delete(m.disk.others, proposalOf(o)); i < accepted {
			m.disk.others[proposalOf(o)] = proposal
		}
		if m != learner.machine {
			m.disk.others[o.name] = before
		}
	}
	s.runFor(time.Second)
	s.loses = nil
	return o, learner, before
}

func (s scene) healEveryServer() {
	for _, m := range s.machines {
		s.heal(m)
	}
	s.runFor(2 * time.Second)
}

// addsSoon reports whether one of a few adds succeeds.
func (s scene) addsSoon(o *counter) bool {
	for range 4 {
		if s.succeedsAt(s.member(0), s.newCounterCall(o, addTo)) {
			return true
		}
	}
	return false
}

func updateIn(k *packet) (*register.Message, *update.Message) {
	if m, ok := k.Body.(*register.Message); ok {
		u, _ := m.Payload.(*update.Message)
		return m, u
	}
	return nil, nil
}

func TestUpdatesGoOnAfterALostProposalOnceEveryMemberIsUp(t *testing.T) {
	for _, c := range []struct{ copies, accepted int }{{3, 3}, {3, 2}, {5, 5}, {5, 3}} {
		for _, stored := range []bool{false, true} {
			m := plain
			m.Replicas, m.Servers = c.copies, c.copies
			playWith(t, m, func(s scene) {
				o, learner, before := s.loseAdd(c.accepted)
				if !stored {
					learner.disk.others[o.name] = before
				}
				for _, m := range s.machines {
					if m != learner.machine {
						s.heal(m)
					}
				}
				s.runFor(10 * time.Second)
				s.require(c.accepted < c.copies && c.copies == 5 || !s.addsSoon(o), "an add succeeds without the member that may have the lost version")
				s.healEveryServer()
				s.require(s.addsSoon(o), "adds fail with every member up")
				s.require(o.told.RMW > update.LossLeap, "a later version could share a tag with a lost one")
				s.checkCounters()
				s.await(time.Minute, s.unrepaired)
			})
		}
	}
}

// The sequencer had made one more proposal, which no other member has. It can't retract that for one which nobody can read.
func TestUpdatesGoOnThoughMembersHaveDifferentLostProposals(t *testing.T) {
	for accepted := 2; accepted <= 3; accepted++ {
		play(t, func(s scene) {
			sequencer := s.member(0).machine
			o, _, _ := s.loseAdd(accepted)
			later := sequencer.disk.others[proposalOf(o)]
			later.Tag.RMW++
			sequencer.disk.others[proposalOf(o)] = later
			s.healEveryServer()
			s.runFor(time.Minute)
			s.require(s.addsSoon(o), "adds fail with every member up")
			s.checkCounters()
		})
	}
}

// The learner sent the version to the others, and crashed before its own sync. That message comes at the worst moment.
func TestALostVersionThatComesLateIsNeverRead(t *testing.T) {
	play(t, func(s scene) {
		o, learner, before := s.loseAdd(3)
		lost := learner.disk.others[o.name].Version
		learner.disk.others[o.name] = before
		s.healEveryServer()
		proposed := false
		s.loses = func(k *packet) bool {
			_, u := updateIn(k)
			proposed = proposed || u != nil && u.Kind == update.Propose
			return u != nil && u.Kind == update.Propose
		}
		s.attemptAt(s.member(0), s.newCounterCall(o, addTo), 20*time.Second)
		s.awaitDone(20*time.Second, "the add's proposal", func() bool { return proposed })
		late := &register.Message{Kind: register.Store, Name: o.name, Tag: lost.Tag, Value: lost.Value}
		late.ConfigRange.From, late.ConfigRange.To = 1, 2
		for _, p := range []*process{s.member(0), s.member(2)} {
			k := &packet{from: s.member(1), to: p.id, progress: s.member(1).progress}
			k.Epoch, k.Body = 2, late
			s.deliver(k)
		}
		s.require(s.succeedsAt(s.member(2), s.newCounterCall(o, readCounter)), "the read has failed")
		s.require(o.told != lost.Tag, "a version is read that the sequencer has written off")
		s.loses = nil
		s.require(s.addsSoon(o), "adds fail")
		s.checkCounters()
	})
}

// Only the member that a read would not ask has the lost proposal's version.
func TestALostVersionOnOneMemberIsBuiltOn(t *testing.T) {
	for at := range 3 {
		play(t, func(s scene) {
			o, learner, before := s.loseAdd(3)
			lost := learner.disk.others[o.name]
			learner.disk.others[o.name] = before
			holder := s.machines[at]
			holder.disk.others[o.name] = lost
			s.loses = func(k *packet) bool { // it tells of the version only in its promises, until a sequencer leads
				m, u := updateIn(k)
				if r, ok := k.Body.(reconfig.Message); ok && k.from.machine == holder {
					fieldsOf(r, func(entries *[]register.Entry) {
						*entries = slices.DeleteFunc(slices.Clone(*entries), func(e register.Entry) bool { return e.Name == o.name })
					})
				}
				return m != nil && u == nil && m.Name == o.name && k.from.machine == holder && m.Kind != register.Store
			}
			s.healEveryServer()
			add := s.newCounterCall(o, addTo)
			s.attemptAt(s.listener(s.machines[(at+1)%3].id), add, 20*time.Second)
			s.runFor(8 * time.Second)
			s.loses = nil
			s.awaitDone(20*time.Second, add, func() bool { return add.open == 0 })
			s.require(add.succeeded && o.versions[add.tag].total == o.versions[lost.Tag].total+add.amount(), "the add has passed over a version that a read could return")
		})
	}
}

// With no new version to leap over the lost one, the lost proposal must stay, or a later version would take its tag.
func TestAFailedConditionDoesNotReplaceALostProposal(t *testing.T) {
	play(t, func(s scene) {
		o, learner, before := s.loseAdd(3)
		learner.disk.others[o.name] = before
		s.healEveryServer()
		for range 4 {
			s.succeedsAt(s.member(0), s.newCounterCall(o, putIfAbsent))
		}
		s.runFor(time.Minute)
		s.require(s.installed().Number == 2, "the fence was not raised just once")
		absent := s.member(2).machine
		s.stop(absent)
		s.require(!s.addsSoon(o), "a fenced majority has written the proposal off")
		s.heal(absent)
		s.require(s.addsSoon(o), "adds fail")
		s.require(o.told.RMW > update.LossLeap, "the add has not leapt")
	})
}

// The lost proposal is dated an hour ahead, so every new id is older than the outcomes that it may have held.
func TestALostProposalThatIsDatedAheadStopsNoUpdate(t *testing.T) {
	play(t, func(s scene) {
		o, _, _ := s.loseAdd(3)
		for _, m := range s.machines {
			lost := m.disk.others[proposalOf(o)]
			lost.Tag.RMW += uint64(time.Hour.Microseconds())
			m.disk.others[proposalOf(o)], s.latestTime = lost, lost.Tag.RMW
		}
		s.healEveryServer()
		s.succeedsAt(s.member(0), s.newCounterCall(o, putIfAbsent)) // which has the fence raised
		s.runFor(time.Minute)

		withdrawal := s.newCounterCall(o, deleteIfVersion)
		withdrawal.req.Update.Version = register.Tag{}
		s.require(!s.succeedsAt(s.member(0), withdrawal) && withdrawal.timeHint == 0, "a withdrawal is answered, though no proposal backs that")
		s.requireSuccess(o, addTo, 0, 2)
		s.require(o.told.RMW > update.LossLeap, "the add has not leapt")
		s.checkCounters()
	})
}

// The proposal has no commits, and the member that can read an older one can't repair it. The third is dead.
func TestADamagedEmptyProposalDoesNotWaitForADeadMember(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		damaged, older, record := s.machines[0], s.machines[1], update.PlaceProposals+o.prefix
		s.trade(damaged.proc, o, transfer)
		s.loses = loseVotesTo(older, update.Propose)
		s.stepUntil(func() bool { return update.HasNoCommits(damaged.disk.others[record].Tag) })
		s.stop(damaged)
		s.remove(s.machines[2], "dies")
		proposal := damaged.disk.others[record]
		proposal.damaged, s.loses = true, nil
		damaged.disk.others[record] = proposal
		s.heal(damaged)
		s.runFor(time.Second)
		s.trade(older.proc, o, transfer)
	})
}

// With four other copies, a stand-in would leave its backfill to the plan for up to a minute, and no GC begins beside it.
func TestALostProposalHastensABackfill(t *testing.T) {
	m := withHeartbeats(6, 1)
	m.Replicas = 5
	playWith(t, m, func(s scene) {
		o, _, _ := s.loseAdd(5)
		s.healEveryServer()
		s.runFor(10 * time.Second)
		s.voteOut(s.listener(s.installed().Members[4]), time.Hour)
		s.attemptAt(s.member(0), s.newCounterCall(o, addTo), time.Second)
		s.runFor(time.Second)
		s.require(len(s.installed().StandIns) == 0, "the stand-in puts off its backfill")
		s.require(s.addsSoon(o), "adds fail after the backfill")
	})
}
