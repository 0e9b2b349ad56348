package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// proposeAlone has m sync a proposal for a transfer, which reaches nobody else. It returns that proposal.
func (s scene) proposeAlone(m *machine, o *place) register.Tag {
	record := update.PlaceProposals + o.prefix
	before, lostBefore := m.disk.others[record].Tag, s.loses
	s.loses = func(k *packet) bool { return loseVotesTo(&machine{id: k.to}, update.Propose, update.Accepted)(k) }
	s.tradeAt(m.proc, s.newTrade(o, transfer), callLimit)
	s.stepUntil(func() bool { return m.disk.others[record].Tag != before })
	s.loses = lostBefore
	return m.disk.others[record].Tag
}

// spoilPlace damages all that a stopped server has of the place's latest commits.
func (s scene) spoilPlace(m *machine, o *place) {
	record := update.PlaceProposals + o.prefix
	for name, v := range m.disk.others {
		if name == record || s.placeOf(name) == o && v.Tag.Time > o.proposed[m.disk.others[record].Tag].base {
			v.damaged = true
			m.disk.others[name] = v
		}
	}
}

// requireLatestAfterWriteOff has an operator let the place go on. It must be as its last commit left it, and its records must go.
func (s scene) requireLatestAfterWriteOff(o *place) {
	s.runFor(time.Minute)
	before, state := *o, placeState(nil) // a write-off restarts the oracle from whatever the disks have
	s.overruleLostProposals()
	s.require(o.earlier != nil && !o.stopped, "the place has not been stopped and overruled")
	s.readPlace(s.running()[0], o, node.Request{Name: o.prefix, Timeout: callLimit}, func(r node.Reply) {
		state = placeState{}
		for _, v := range r.Objects() {
			state[v.Name] = v.Version
		}
	})
	s.stepUntil(func() bool { return state != nil })
	s.await(settleLimit, func() string {
		for name, v := range s.running()[0].disk.others {
			if register.Internal(name) && !v.Value.Deleted && v.shard == o.shard {
				return fmt.Sprintf("%q stays", name)
			}
		}
		return ""
	})
	s.requireLatest(&before, state)
}

// With five copies, members that hear only the sequencer don't learn that a proposal is chosen. They have a confirmed
// transfer in that alone, when they must take the tag of a later proposal, from its sequencer's damaged disk.
func TestALostProposalCostsNoCommitThatSoundDisksHad(t *testing.T) {
	for _, tc := range []struct {
		name     string
		proposer int
	}{{"in the same ballot", 0}, {"in a later ballot", 1}} {
		t.Run(tc.name, func(t *testing.T) {
			m := plain
			m.Replicas, m.Servers = 5, 5
			playBank(t, m, func(s scene, o *place) {
				sequencer, damaged := s.machines[0], s.machines[tc.proposer]
				s.trade(sequencer.proc, o, transfer)
				s.runFor(200 * ms)
				s.loses = func(k *packet) bool {
					return k.to != sequencer.id && loseVotesTo(&machine{id: k.to}, update.Accepted)(k)
				}
				s.trade(sequencer.proc, o, transfer)
				if damaged != sequencer {
					s.stop(sequencer)
				}
				s.proposeAlone(damaged, o)
				s.stop(damaged)
				s.spoilPlace(damaged, o)
				s.loses = nil
				s.rebootAll()
				s.awaitCatchUps()
				s.requireLatestAfterWriteOff(o)
			})
		})
	}
}

// One member has a transfer that was never chosen. The others go on without it, and then lose their proposals.
func TestALostProposalBringsNoRivalHistoryBack(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		behind := s.machines[0]
		s.trade(behind.proc, o, transfer)
		s.runFor(2 * time.Second)
		s.proposeAlone(behind, o)
		s.stop(behind)
		s.trade(s.machines[1].proc, o, appendEntry)
		s.runFor(100 * ms)
		s.loseProposals(o, s.others(behind))
		s.requireLatestAfterWriteOff(o)
	})
}

// One member has missed a delete, and has the put before it in its proposal.
func TestALostProposalBringsNoDeletedObjectBack(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		sequencer, behind := s.machines[0].proc, s.machines[2]
		s.commitStep(sequencer, o, update.Update{Action: update.Put, Value: paddedTo(8, register.Value{})})
		s.runFor(50 * ms)
		s.stop(behind)
		s.commitStep(sequencer, o, update.Update{Action: update.Delete})
		s.runFor(100 * ms)
		s.loseProposals(o, s.others(behind))
		s.requireLatestAfterWriteOff(o)
	})
}

func (s scene) loseProposals(o *place, machines []*machine) {
	for _, m := range machines {
		s.stopAndLoseProposal(o, m)
	}
	s.rebootAll()
	s.awaitCatchUps()
}

func (s scene) stopAndLoseProposal(o *place, m *machine) {
	s.stop(m)
	record := m.disk.others[update.PlaceProposals+o.prefix]
	record.damaged = true
	m.disk.others[update.PlaceProposals+o.prefix] = record
}

// commitStep applies u to the place's first item.
func (s scene) commitStep(at *process, o *place, u update.Update) {
	c := s.newTrade(o, swapItems)
	c.steps = []update.Step{{Name: o.items[0], Update: u}}
	c.req.Update = update.NewTransaction(c.steps)
	c.req.Value = c.req.Update.Value
	s.tradeAt(at, c, callLimit)
	s.stepUntil(func() bool { return c.open == 0 })
	s.require(c.succeeded, "a commit has failed")
}

func TestAnUnreadableObjectOfAPlaceExpires(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		name := o.items[0]
		s.commitStep(s.machines[0].proc, o, update.Update{Action: update.Put, Value: paddedTo(8, register.Value{}), TTL: time.Minute})
		s.runFor(50 * time.Second)
		for _, m := range s.machines {
			v := m.disk.others[name]
			v.damaged = true
			m.disk.others[name] = v
		}
		s.runFor(20 * time.Second)
		s.require(o.latest(name).Value.Deleted, "it is still there")
		s.trade(s.machines[1].proc, o, listPlace)
	})
}

// The oracle follows a place anew after a write-off, but still holds its disks to what clients were told before.
func TestACollectedDeleteIsInTwoRegionsAfterAWriteOff(t *testing.T) {
	m := plain
	m.Regions, m.Servers = 2, 3
	m.Spaces = []space.Space{{Name: "bank", Shards: 1, Transactions: true, Home: "a", Survive: space.Region}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		s.runFor(5 * time.Second)
		o, at := s.places[0], s.machines[0].proc
		s.commitStep(at, o, update.Update{Action: update.Put, Value: paddedTo(8, register.Value{})})
		s.commitStep(at, o, update.Update{Action: update.Delete})
		s.await(settleLimit, func() string {
			if slices.ContainsFunc(s.machines, func(m *machine) bool { return !m.disk.others[o.items[0]].Tag.IsZero() }) {
				return "the tombstone stays"
			}
			return ""
		})
		s.trade(at, o, transfer)
		s.runFor(100 * ms)
		s.loseProposals(o, s.machines)
		s.requireLatestAfterWriteOff(o)
		s.checkTwoRegions(o.shard)
	})
}

// One member of a shard that survives a region has missed a transfer, whose proposal the other two then lose.
func TestALostProposalIsWrittenOffBesideAMemberThatIsBehind(t *testing.T) {
	playHomedBank(t, 3, func(b homedBank) {
		sequencer, behind := b.home[0], b.home[1]
		b.trade(sequencer.proc, b.place, transfer)
		b.runFor(50 * ms)
		b.scene.loses = func(k *packet) bool { return k.to == behind.id }
		b.trade(sequencer.proc, b.place, transfer)
		b.runFor(100 * ms)
		for _, m := range []*machine{sequencer, b.far} {
			b.stopAndLoseProposal(b.place, m)
			b.start(m) // with no reboot, so nobody catches up
		}
		b.scene.loses = nil
		b.requireLatestAfterWriteOff(b.place)
	})
}
