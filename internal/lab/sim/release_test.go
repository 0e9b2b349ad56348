package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// warmHalfway has a newcomer copy the first of two objects, and no more.
func (s scene) warmHalfway() *machine {
	for _, o := range s.objects {
		s.doTo(o, s.member(0).id, opWrite)
	}
	s.swap(s.member(2))
	s.stepUntil(func() bool { return len(s.machines) == 4 })
	newcomer := s.machines[3]
	s.loses = func(k *packet) bool {
		m, ok := k.Body.(*reconfig.Fetch)
		return ok && k.from.machine == newcomer && m.Entries[0].Name == s.objects[1].name
	}
	s.stepUntil(func() bool { return !newcomer.disk.objects[0].Tag.IsZero() })
	return newcomer
}

// The oracle fails the run as soon as the copy is dropped.
func TestAWarmUpIsReleasedOnlyByAnswers(t *testing.T) {
	m := plain
	m.Objects, m.Limits.FetchNames = 2, 1
	for _, how := range []string{"drains", "restarts", "hears of a view late"} {
		t.Run(how, func(t *testing.T) {
			playWith(t, m, func(s scene) {
				newcomer, member := s.warmHalfway(), s.member(0)
				if how == "hears of a view late" {
					s.changeViewBehind(newcomer)
				}
				notice := member.noticeOf(0)
				s.destroy(slices.Clone(s.installed().Members)...)
				switch how {
				case "drains":
					s.drain(newcomer)
				case "restarts":
					s.crash(newcomer, ms)
				default:
					newcomer.proc.run(func() { newcomer.proc.node.Receive(member.id, notice) })
				}
				s.runFor(time.Minute)
				s.require(!newcomer.gone && newcomer.disk.objects[0].Tag == s.objects[0].told, "the last copy is gone")
				s.require(newcomer.disk.records[0].Reopened().Orphan != 0, "the warm-up has not become an orphan")
			})
		})
	}
}

// changeViewBehind has another server take the seat that m is warming for, while m hears nothing.
func (s scene) changeViewBehind(m *machine) {
	leaver := s.member(2)
	s.loses = func(k *packet) bool { return k.to == m.id || k.from.id == m.id }
	m.proc.liedUntil = s.now + time.Hour
	s.divide(time.Hour, func(other *machine) bool { return other == m })
	s.addServer(m.region)
	s.awaitDone(handoverLimit, "the drain", func() bool { return leaver.gone })
	s.require(m.disk.records[0].Warming != 0, "the warm-up has ended")
}

func (p *process) noticeOf(s quorum.Shard) node.Envelope {
	view := p.node.Status().View(s)
	return node.Envelope{Shard: s, Epoch: view.Epoch(), View: &view, Body: &reconfig.Notice{}}
}

func TestALeaverTakesALastCopyAndReleasesNobody(t *testing.T) {
	m := withServers(4)
	m.Shards, m.Objects = 4, maxObjects
	playWith(t, m, func(s scene) {
		for _, o := range s.objects {
			s.doTo(o, 1, opWrite)
		}
		o := s.objects[0]
		members := s.chains[o.shard].installed.Members
		s.destroy(members[1], members[2])
		first := s.listener(members[0]).machine
		second := s.machines[1-slices.Index(s.machines, first)]
		s.drain(first)
		s.drain(second)
		s.runFor(30 * time.Second)
		s.require(o.tagOn(second.disk) == o.told, "the last copy is on one draining server alone")
		s.require(!first.gone && !second.gone && !handedOn(first) && !handedOn(second), "one leaver counts on the other")
	})
}

func TestAWarmUpExcusesNoKeeperFromARecovery(t *testing.T) {
	m := plain
	m.Objects, m.Limits.FetchNames = 2, 1
	playWith(t, m, func(s scene) {
		newcomer, leaver, lost := s.warmHalfway(), s.member(2).machine, slices.Clone(s.installed().Members)
		s.stop(newcomer)
		s.destroy(lost[0], lost[1])
		s.addServer(leaver.region)
		keeper := s.machines[len(s.machines)-1]
		s.runFor(time.Minute)
		s.require(handedOn(leaver), "the leaver has found no keeper")
		s.remove(leaver, "runs out of notice")
		s.start(newcomer)
		s.runFor(20 * time.Second)
		s.stop(keeper)
		p := s.anyReadyAfter(20 * time.Second)
		s.hearEveryone(p)
		s.requireRecoveryAsksFor(p, lost, keeper)
	})
}

func (s scene) requireRecoveryAsksFor(at *process, lost quorum.Set, m *machine) {
	at.run(func() {
		_, err := at.node.Operator().Salvage(lost)
		s.require(err != nil && strings.Contains(err.Error(), m.id.String()+" is down too"), fmt.Sprint("without ", m, " the recovery says ", err))
	})
}
