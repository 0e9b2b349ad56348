package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// tooSlow has three copies of one shard, which takes over 20 s to copy.
func tooSlow(servers int) mix {
	m := slowThree()
	m.Servers, m.CopyRate = servers, 5
	return m
}

// reclaim gives so many members their notice. It returns a member that stays.
func (s scene) reclaim(leavers int, saturated bool) (stays *process) {
	stays = s.member(2)
	s.writePadded(stays)
	for i := range leavers {
		p := s.member(i)
		s.drain(p.machine)
		p.run(func() { p.node.Operator().ExpectKill(timing.Notice) })
	}
	for _, p := range s.running() {
		p.saturated = saturated && p != stays // which must be asked, then
	}
	s.runFor(6 * time.Second)
	return stays
}

// readsServed makes 400 reads in 2 s, and counts those that succeed.
func (s scene) readsServed(at *process) (served int) {
	var calls []*call
	for i := range 400 {
		calls = append(calls, s.call(at, opRead, s.objects[i%len(s.objects)], time.Second, nil))
		s.runFor(5 * ms)
	}
	s.runFor(time.Second)
	for _, c := range calls {
		if c.ended && c.status == register.OK {
			served++
		}
	}
	return served
}

func TestALateDrainThatWouldCostAMajorityComesBeforeClients(t *testing.T) {
	playWith(t, tooSlow(5), func(s scene) {
		stays := s.reclaim(2, true)
		if served := s.readsServed(stays); served == 0 || served > 100 {
			s.failf("%d of 400 reads are served beside the late drains", served)
		}
		for _, p := range s.running() {
			p.saturated = false
		}
		s.runFor(3 * time.Second)
		if served := s.readsServed(stays); served < 400 {
			s.failf("only %d of 400 reads are served, though the copying has all the time that it can use", served)
		}
	})
}

func TestAStuckDrainStopsNoClients(t *testing.T) {
	for name, c := range map[string]struct {
		servers, leavers int
		saturated        bool
	}{
		"with nowhere to go":       {3, 2, true},
		"with processors to spare": {5, 2, false},
		"with no majority at risk": {5, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			playWith(t, tooSlow(c.servers), func(s scene) {
				stays := s.reclaim(c.leavers, c.saturated)
				if served := s.readsServed(stays); served < 400 {
					s.failf("only %d of 400 reads are served", served)
				}
				s.require(s.installed().Has(s.member(0).id), "the drain was not late")
			})
		})
	}
}
