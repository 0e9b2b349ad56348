package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// In these scenes a paused server stands for a silent death, because the
// simulator's gossip goes on listing it. Only the heartbeats can find it.

func withHeartbeats(servers, regions int) mix {
	m := plain
	m.Servers, m.Regions, m.Silence = servers, regions, 900*ms
	return m
}

func (s scene) installed() quorum.Config { return s.chains[0].installed }

func (s scene) member(i int) *process { return s.listener(s.chains[0].configs[0].Members[i]) }

func (s scene) standIns() int { return s.marks[string(reconfig.StandingIn)] }

func (s scene) require(ok bool, otherwise string) {
	if !ok && s.chains == nil {
		s.failf("%s", otherwise)
	} else if !ok {
		s.failf("%s; the shard is on %v", otherwise, quorum.View{Current: s.installed()})
	}
}

// voteOut pauses p, and returns the stand-in that has its seat 1.2 s later.
func (s scene) voteOut(p *process, pause time.Duration) *process {
	p.pause(pause)
	s.runFor(1200 * ms)
	id := s.installed().StandInFor(p.id)
	s.require(id != 0, "no stand-in has the seat")
	return s.listener(id)
}

func TestStandInsSurviveASecondDeathBeforeTheCopy(t *testing.T) {
	playWith(t, withHeartbeats(5, 1), func(s scene) {
		first, second, survivor := s.member(0), s.member(1), s.member(2)
		s.do(first.id, opWrite)
		standIn := s.voteOut(first, time.Hour)
		s.require(standIn.disk.objects[0].Tag.IsZero(), "the stand-in copied before it voted")
		h := survivor.node.Status().Health()
		s.require(len(h.Exposed) == 0 && len(h.Degraded) == 1, "the health doesn't tell the vote from the copy")
		s.require(survivor.node.Status().Needed() == 1 && standIn.node.Status().Behind() == 1, "a restart would take the stand-in for a copy")

		second.pause(time.Hour)
		s.do(survivor.id, opRead)
		s.runFor(5 * time.Second)
		c := s.installed()
		s.require(!c.Has(first.id) && !c.Has(second.id) && len(c.StandIns) == 0, "the copies were not restored")
		survivor.pause(time.Hour)
		s.do(standIn.id, opRead)
	})
}

func TestStandInsGiveTheSeatBackAfterAFalseAlarm(t *testing.T) {
	m := withHeartbeats(4, 1)
	m.Objects = 6
	playWith(t, m, func(s scene) {
		sleeper, other := s.member(0), s.member(1)
		for _, o := range s.objects {
			s.doTo(o, other.id, opWrite)
		}
		copied := 0
		trace := s.traced(func() {
			s.voteOut(sleeper, 1600*ms)
			s.doTo(s.objects[3], other.id, opWrite)
			s.runFor(3 * time.Second)
		})
		for line := range strings.Lines(trace) {
			if strings.Contains(line, " values ") {
				copied += strings.Count(line, "@")
			}
		}
		s.require(s.installed().Has(sleeper.id) && len(s.installed().StandIns) == 0, "the seat was not given back")
		s.require(copied == 1, "more was copied than the one object that changed")
		s.require(sleeper.node.Status().FalseAlarms() == 1 && other.node.Status().FalseAlarms() == 0, "the false alarm was not counted once")
	})
}

// The stand-in's clock is behind, and it coordinates a write before it has pulled from anyone.
func TestStandInsHaveTheFloorBeforeTheyVote(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		s.do(s.member(0).id, opWrite)
		s.do(s.member(0).id, opDelete)
		s.runFor(3 * time.Minute)
		s.require(!s.objects[0].collected.IsZero(), "the tombstone was not collected")
		standIn := s.voteOut(s.member(2), time.Hour)
		standIn.skew = -time.Hour
		s.do(standIn.id, opWrite)
	})
}

func TestStandInsAreNotServersThatHaveJustJoined(t *testing.T) {
	playWith(t, withHeartbeats(3, 1), func(s scene) {
		s.addServer("a")
		s.member(0).pause(time.Hour)
		s.runFor(10 * time.Second)
		s.require(s.standIns() == 0, "an empty server stood in")
	})
}

func TestStandInsNeedAMajorityToAgree(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		s.cut(s.member(0).machine, s.member(1).machine, time.Minute, false)
		for _, p := range s.running() {
			p.liedUntil = s.now + time.Minute // gossip hears of it by way of the others
		}
		s.runFor(10 * time.Second)
		s.require(s.standIns() == 0, "one bad link voted a member out")
	})
}

// The cut heals for the member's neighbour three seconds before it does for the member.
func TestStandInsLeaveACutOffRegionAlone(t *testing.T) {
	for _, holds := range []bool{false, true} {
		playWith(t, withHeartbeats(6, 3), func(s scene) {
			member := s.member(0).machine
			for _, p := range s.running() {
				p.liedUntil = s.now + time.Minute // gossip lists everyone, so the plan stays out of it
			}
			s.stormy, s.mix.Latency, s.mix.Sync = holds, calmLatency, ms // a cut holds messages back only in a storm
			for _, from := range s.machines {
				for _, to := range s.machines {
					if from != to && (from == member || to == member) {
						s.cut(from, to, 13*time.Second, holds)
					} else if (from.region == member.region) != (to.region == member.region) {
						s.cut(from, to, 10*time.Second, holds)
					}
				}
			}
			s.runFor(10 * time.Second)
			s.require(s.standIns() == 0, "a stand-in was invited while the region was cut off")
			s.runFor(10 * time.Second)
			s.require(s.standIns() == 0, "a stand-in was invited as the cut healed")
		})
	}
}

func TestStandInsAreInvitedOnceAReplacementShowsThatTheRegionIsUp(t *testing.T) {
	playWith(t, withHeartbeats(4, 3), func(s scene) { // region a has two servers, and the others one
		alone := s.listener(3)
		s.addServer(alone.region)
		s.runFor(300 * ms)
		s.require(s.voteOut(alone, time.Hour).region == "a", "the stand-in is not the established server")
	})
}

func TestStandInsTakeOverFromADrainThatRunsOutOfNotice(t *testing.T) {
	m := withHeartbeats(4, 1)
	m.Objects, m.CopyRate = 6, 1
	m.Limits.ListingPage, m.Limits.FetchNames, m.Limits.FetchBytes = 6, 1, 1
	playWith(t, m, func(s scene) {
		leaver := s.member(0)
		for _, o := range s.objects {
			s.doTo(o, leaver.id, opWrite)
		}
		s.drain(leaver.machine)
		leaver.run(func() { leaver.node.Operator().ExpectKill(5 * time.Second) })
		s.runFor(1900 * ms)
		s.require(s.standIns() == 0, "the drain gave up early")
		s.runFor(3100 * ms)
		s.require(s.installed().StandInFor(leaver.id) != 0, "the leaver still has its seat")
		s.require(!leaver.gone, "the leaver was wiped before its stand-in had a copy")
		s.require(leaver.node.Status().FalseAlarms() == 0, "the drain was counted as a false alarm")
	})
}

// The server that was voted out is the only one that could replace its stand-in.
func TestStandInsThatDieAreReplacedByTheSeatsOwner(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		sleeper := s.member(0)
		s.remove(s.voteOut(sleeper, 1300*ms).machine, "dies")
		for _, m := range s.machines {
			s.cut(sleeper.machine, m, 30*time.Second, false) // so that its first tries fail
		}
		s.runFor(time.Minute)
		s.require(s.installed().Has(sleeper.id), "the seat was not taken back")
	})
}

func TestStandInsReplaceTwoOfFiveMembers(t *testing.T) {
	m := withHeartbeats(7, 1)
	m.Replicas = 5
	playWith(t, m, func(s scene) {
		dead := []quorum.ServerID{s.member(0).id, s.member(1).id}
		s.do(dead[0], opWrite)
		s.member(0).pause(time.Hour)
		s.member(1).pause(time.Hour)
		s.runFor(1500 * ms)
		s.require(!slices.ContainsFunc(dead, s.installed().Has), "a dead member still has its seat")
		s.member(2).pause(time.Hour)
		s.member(3).pause(time.Hour)
		s.do(s.member(4).id, opRead)
	})
}

// An overloaded server is slow in ways that no round trip shows. Each case is repeated
// on every running server, at times of its own, while a member is dead.
func TestStandInsAreInstalledUnderOverload(t *testing.T) {
	stall := func(s scene, p *process) { p.stalledUntil = s.now + 1500*ms }
	for name, c := range map[string]struct {
		every  time.Duration
		strike func(scene, *process)
		limit  time.Duration
	}{
		"every sync takes over a second":  {1501 * ms, stall, 15 * time.Second},
		"the servers freeze all the time": {700 * ms, func(_ scene, p *process) { p.pause(450 * ms) }, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			playWith(t, withHeartbeats(6, 1), func(s scene) {
				dead := s.member(0)
				s.do(dead.id, opWrite)
				dead.pause(time.Hour)
				s.stormy, s.mix.Latency, s.mix.Sync = true, 60*ms, ms // disks stall only in a storm
				for _, p := range s.running() {
					p.liedUntil = s.now + time.Hour // gossip lists everyone, so the plan stays out of it
					for at := s.upTo(c.every); p != dead && at < c.limit; at += c.every {
						s.after(at, func() { c.strike(s, p) })
					}
				}
				began := s.now
				for s.installed().Has(dead.id) && s.now-began < c.limit {
					s.runFor(100 * ms)
				}
				t.Logf("%v, with %d stand-ins invited", s.now-began, s.standIns())
				s.require(!s.installed().Has(dead.id), "the dead member still has its seat")
			})
		})
	}
}

// The servers of the other regions answer at once, and the leaver's neighbour is slow to.
func TestStandInsComeFromTheMembersRegion(t *testing.T) {
	for _, dies := range []bool{false, true} {
		playWith(t, withHeartbeats(6, 3), func(s scene) {
			out := s.member(2)
			for _, p := range s.running() {
				if p.region == out.region && p != out {
					s.after(map[bool]time.Duration{true: 400 * ms}[dies], func() { p.pause(700 * ms) })
				}
			}
			if dies {
				out.pause(time.Hour)
			} else {
				s.drain(out.machine)
				out.run(func() { out.node.Operator().ExpectKill(100 * ms) })
			}
			for began := s.now; s.installed().Has(out.id) && s.now-began < 10*time.Second; {
				s.runFor(10 * ms)
			}
			standIn := s.installed().StandInFor(out.id)
			s.require(standIn != 0 && s.listener(standIn).region == out.region, "the stand-in is from another region")
		})
	}
}

// Gossip still lists the leaver's neighbour, which is dead.
func TestStandInsComeFromAnotherRegionIfNoNeighbourAnswers(t *testing.T) {
	playWith(t, withHeartbeats(6, 3), func(s scene) {
		out := s.member(2)
		for _, p := range s.running() {
			if p.region == out.region && p != out {
				p.pause(time.Hour)
			}
		}
		s.drain(out.machine)
		out.run(func() { out.node.Operator().ExpectKill(100 * ms) })
		s.runFor(1500 * ms)
		s.require(s.installed().StandInFor(out.id) != 0, "no stand-in has the seat")
	})
}
