package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

func TestStandInsReplaceAServerThatDiesAfterItsCutHasHealed(t *testing.T) {
	playWith(t, withHeartbeats(6, 3), func(s scene) {
		member := s.member(0)
		for _, p := range s.running() {
			p.liedUntil = s.now + time.Minute // gossip lists everyone, so the plan stays out of it
			for _, to := range s.machines {
				if (p.region == member.region) != (to.region == member.region) {
					s.cut(p.machine, to, 20*time.Second, false)
				}
			}
		}
		s.runFor(22 * time.Second)
		s.require(s.standIns() == 0, "the cut was taken for a death")
		s.voteOut(member, time.Hour)
	})
}

// strandProposal has a newcomer in a region fall silent as it takes a seat. Only the last member in turn has accepted its proposal.
func (s scene) strandProposal(region string) (newcomer *process) {
	s.addServer(region)
	newcomer = s.machines[len(s.machines)-1].proc
	s.drain(s.member(0).machine)
	for end := s.now + time.Minute; s.marks[string(reconfig.Prepared)] == 0; s.runFor(ms / 2) {
		s.require(s.now < end, "the newcomer proposed nothing")
		if s.member(0).disk.records[0].Promised.Round > 0 {
			s.cut(newcomer.machine, s.member(0).machine, time.Hour, false)
			s.cut(newcomer.machine, s.member(1).machine, time.Hour, false)
		}
	}
	newcomer.pause(time.Hour)
	s.runFor(10 * ms)
	s.require(slices.Contains(s.member(2).disk.records[0].Proposal, newcomer.id), "the proposal was not accepted")
	return newcomer
}

func TestStandInsLeaveNoProposalOfADeadNewcomer(t *testing.T) {
	playWith(t, withHeartbeats(3, 1), func(s scene) {
		newcomer := s.strandProposal("a")
		s.runFor(1400 * ms)
		s.require(!slices.Contains(s.member(2).disk.records[0].Proposal, newcomer.id), "the proposal is still undecided")
	})
}

// The newcomer's region seems dark, so nobody hurries to finish its proposal.
func TestStandInsAreAwaitedForADeadNewcomersProposal(t *testing.T) {
	playWith(t, withHeartbeats(3, 1), func(s scene) {
		newcomer := s.strandProposal("b")
		s.runFor(1300 * ms)
		s.require(slices.Contains(s.member(2).disk.records[0].Proposal, newcomer.id), "the scene needs the proposal to be undecided")
		for _, p := range []*process{s.member(1), s.member(2)} {
			h := p.node.Status().Health()
			s.require(len(h.Exposed) == 1 && len(h.Degraded) == 1, p.String()+" says that another server can be lost")
			s.require(p.node.Status().Needed() == 1, p.String()+" would restart")
		}
	})
}

// In a large fleet the candidate has a link only to the leaver, which has probed it. The other members see nothing wrong.
func TestStandInsNeedNoLinksBeforeTheyAreInvited(t *testing.T) {
	playWith(t, withHeartbeats(60, 3), func(s scene) {
		leaver := s.member(0)
		for _, p := range s.running() {
			p.liedUntil = s.now + time.Hour // so no successor takes its seats in time
		}
		s.drain(leaver.machine)
		leaver.run(func() { leaver.node.Operator().ExpectKill(2 * time.Second) })
		s.runFor(time.Second - ms)
		for _, p := range s.running() {
			p.met = nil // as idle links do close
		}
		s.runFor(400 * ms)
		s.require(!s.installed().Has(leaver.id), "the leaver has found no stand-in")
	})
}

func TestStandInsAreInvitedAgainAtOnceIfTheFirstDiesAsItProposes(t *testing.T) {
	playWith(t, withHeartbeats(12, 3), func(s scene) {
		leaver := s.member(0)
		for _, p := range s.running() {
			p.liedUntil = s.now + time.Hour
		}
		s.drain(leaver.machine)
		leaver.run(func() { leaver.node.Operator().ExpectKill(6 * time.Second) })
		s.stepUntil(func() bool { return leaver.disk.records[0].Promised.Round > 0 })
		first := slices.IndexFunc(s.machines, func(m *machine) bool { return m.disk.records[0].Consent != nil })
		s.remove(s.machines[first], "dies")
		s.runFor(2500 * ms)
		s.require(!s.installed().Has(leaver.id), "the leaver waits for a dead proposer")
	})
}

// The survivors are too busy to answer each other's pulls for a while. Their patience grows meanwhile.
func TestStandInsAreInstalledSoonAfterAnOverloadEnds(t *testing.T) {
	for overload := 40 * time.Second; overload < 100*time.Second; overload += 10 * time.Second {
		m := withHeartbeats(9, 3)
		m.Replicas = 5
		playWith(t, m, func(s scene) {
			var deadAskedAt time.Duration
			puller := s.member(2)
			s.loses = func(k *packet) bool {
				if k.from == puller && is[*reconfig.List](k) && k.Epoch%2 == 1 {
					if !s.disks[k.to].lost && deadAskedAt != 0 {
						s.require(s.now-deadAskedAt < 5*time.Second, "a fill has waited long for the dead")
						deadAskedAt = 0
					} else if s.disks[k.to].lost && deadAskedAt == 0 {
						deadAskedAt = s.now
					}
				}
				return is[*reconfig.Listing](k)
			}
			dead := []*machine{s.member(0).machine, s.member(1).machine}
			for _, m := range dead {
				s.remove(m, "dies")
			}
			s.runFor(overload)
			s.loses = nil
			s.await(time.Minute, s.deadSeat)
		})
	}
}

func TestStandInsAreInvitedBySurvivorsThatHaveRestarted(t *testing.T) {
	playWith(t, withHeartbeats(9, 3), func(s scene) {
		dead, survivors := s.member(0).machine, []*machine{s.member(1).machine, s.member(2).machine}
		s.remove(dead, "dies")
		for _, m := range survivors {
			s.crash(m, 100*ms)
		}
		s.listTheDead()
		s.await(timing.Unseat, s.deadSeat)
	})
}
