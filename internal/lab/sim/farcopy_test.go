package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

const (
	farTrip = 40 * ms // between any two regions, there and back
	atHome  = 15 * ms // is enough for any call that stays in its region
)

// farScene has one shard with a home in region a, and an object and a counter in it.
type farScene struct {
	scene
	object  *object
	counter *counter
}

func playWithFarCopy(t *testing.T, survive space.Survive, copies int, script func(farScene)) {
	t.Helper()
	playFar(t, farMix(survive, copies), script)
}

func farMix(survive space.Survive, copies int) mix {
	m := plain
	m.Replicas, m.Servers, m.Regions, m.Silence = copies, 3*copies, 3, 800*ms
	m.Spaces = []space.Space{{Name: "plaza", Home: "a", Survive: survive, Shards: 1}}
	return m
}

func playFar(t *testing.T, m mix, script func(farScene)) {
	t.Helper()
	playWith(t, m, func(s scene) {
		for _, from := range s.machines {
			for _, to := range s.machines {
				if from.route(to.id).calm = farTrip / 2; from.region == to.region {
					from.route(to.id).calm = ms / 4
				}
			}
		}
		s.counters = append(s.counters, s.newCounter("u0"))
		s.createSpaces()
		s.runFor(20 * time.Second)
		if m.Spaces[0].Transactions { // which has neither
			script(farScene{scene: s})
		} else {
			script(farScene{s, s.objects[1], s.counters[1]})
		}
	})
}

// members returns the shard's members at home, and its far copy.
func (s farScene) members() (home []*process, far *process) {
	for _, id := range s.chains[1].installed.Members {
		if p := s.listener(id); s.disks[id].region == "a" {
			home = append(home, p)
		} else {
			far = p
		}
	}
	return home, far
}

// timed makes a write, a read and an add at a server, and returns how long each took.
func (s farScene) timed(at *process) (write, read, add time.Duration) {
	took := func(ended, succeeded func() bool) time.Duration {
		began := s.now
		for !ended() {
			s.runFor(ms / 4)
		}
		s.require(succeeded(), fmt.Sprint("a call failed after ", s.now-began))
		return s.now - began
	}
	plain := func(kind opKind) time.Duration {
		c := s.call(at, kind, s.object, 5*time.Second, nil)
		return took(func() bool { return c.ended }, func() bool { return c.status == register.OK })
	}
	write, read = plain(opWrite), plain(opRead)
	c := s.newCounterCall(s.counter, addTo)
	s.attemptAt(at, c, 5*time.Second)
	return write, read, took(func() bool { return c.open == 0 }, func() bool { return c.succeeded })
}

func (s farScene) requireWithin(limit time.Duration, at *process) {
	if write, read, add := s.timed(at); max(write, read, add) > limit {
		s.failf("at %v in region %s a write took %v, a read %v and an add %v", at, at.region, write, read, add)
	}
}

func TestVisitorsPassTheFarCopyBy(t *testing.T) {
	for _, copies := range []int{3, 5} {
		playWithFarCopy(t, space.Zone, copies, func(s farScene) {
			for _, p := range s.running() {
				if p.region == "a" {
					s.requireWithin(atHome, p)
					continue
				}
				s.requireWithin(farTrip+atHome, p)
				for _, m := range s.machines {
					s.require(m.region != "a" || slices.Contains(p.Linked(), m.id), "a visitor's server lacks a link to the home")
				}
			}
		})
	}
}

func TestNoCallWaitsForTheFarCopyBesideADrain(t *testing.T) {
	for _, copies := range []int{3, 5} {
		for _, farLeaves := range []bool{false, true} {
			playWithFarCopy(t, space.Zone, copies, func(s farScene) {
				home, leaver := s.members()
				if !farLeaves {
					leaver = home[1]
				}
				s.drain(leaver.machine)
				for end := s.now + handoverLimit; !leaver.gone; s.require(s.now < end, "the drain has not ended") {
					s.requireWithin(atHome, home[0])
				}
			})
		}
	}
}

func TestAHedgeTriesTheHomeBeforeTheFarCopy(t *testing.T) {
	playWithFarCopy(t, space.Zone, 5, func(s farScene) {
		home, far := s.members()
		for _, silent := range home[1:] {
			s.loses = func(k *packet) bool {
				s.require(k.to != far.id || !is[*register.Message](k), "a read turned to the far copy")
				return k.to == silent.id && is[*register.Message](k)
			}
			s.doTo(s.object, home[0].id, opRead)
		}
	})
}

func TestTheFarCopyCatchesUpOnLostMessages(t *testing.T) {
	playWithFarCopy(t, space.Zone, 3, func(s farScene) {
		home, far := s.members()
		lag := func() time.Duration { return home[0].node.Status().FarLags()["plaza"] }
		s.loses = func(k *packet) bool { return k.to == far.id && carriesValues(k.Envelope) }
		s.requireWithin(atHome, home[0])
		s.runFor(3 * time.Second)
		s.require(lag() >= 3*time.Second && lag() < 3*time.Second+2*atHome, "the lag is not the write's age")
		s.loses = nil
		s.runFor(12 * time.Second) // a pull whose values were lost has to time out first
		s.require(lag() == 0, "the lag has not ended")
		s.require(s.object.tagOn(far.disk) == s.object.told && s.counter.tagOn(far.disk) == s.counter.told, "the far copy is behind")
	})
}

func TestOnlyWritesAndTheirReadersWaitForTheFarCopy(t *testing.T) {
	for _, copies := range []int{3, 5} {
		playWithFarCopy(t, space.Region, copies, func(s farScene) {
			home, _ := s.members()
			var rival func()
			rivals := 100
			rival = func() {
				if s.call(home[1], opWrite, s.object, time.Second, nil); rivals > 0 {
					rivals--
					s.after(5*ms, rival)
				}
			}
			rival()
			for rivals > 0 {
				if write, read, add := s.timed(home[0]); max(write, read, add) > farTrip+atHome {
					s.failf("a write took %v, a read %v and an add %v", write, read, add)
				}
			}
			s.runFor(time.Second)
			for _, writer := range home {
				_, read, _ := s.timed(writer)
				s.require(read <= atHome, "a writer's own read has left the home")
				s.runFor(2 * farTrip)
				for _, m := range s.where("a") {
					c := s.call(m.proc, opRead, s.object, time.Second, nil)
					s.runFor(atHome)
					s.require(c.ended && c.status == register.OK, "a read of a settled object has left the home")
				}
			}
		})
	}
}

// After a recovery, the far copy's proposal is the one that counts.
func TestAnUpdateWaitsUntilTheFarCopyHasItsProposal(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			return ok && m.Kind == register.Carrier && k.to == far.id
		}
		s.timed(home[0])
		record := update.ProposalRecord(s.counter.name)
		s.require(s.syncedTag(far.disk, record) == s.syncedTag(home[0].disk, record), "the far copy lacks the proposal")
	})
}

func TestAnUpdateWaitsUntilTheFarCopyHasItsVersion(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		healsAt := s.now + 700*ms // after the proposal has been sent again, and before the version has been twice
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			return ok && (m.Kind == register.Carrier || m.Name == s.counter.name) && k.to == far.id && s.now < healsAt
		}
		c := s.newCounterCall(s.counter, addTo)
		s.attemptAt(home[0], c, 5*time.Second)
		s.stepUntil(func() bool { return c.open == 0 })
		s.require(c.succeeded && s.counter.tagOn(far.disk) == s.counter.tagOn(home[0].disk), "the far copy lacks the version")
	})
}

func TestADeadFarCopyFailsNoWrite(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		s.remove(far.machine, "dies")
		s.requireWithin(2*time.Second, home[0])
	})
}

func TestANewServerStandsInForTheFarCopyAtOnce(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		s.addServer(far.region)
		s.runFor(500 * ms)
		for _, m := range s.machines[:s.mix.Servers] {
			if m.region != "a" {
				s.remove(m, "dies")
			}
		}
		s.requireWithin(3*time.Second, home[0])
	})
}

// Any other member that has announced a restart is waited for.
func TestAFarCopyThatRestartsSlowlyFailsNoWrite(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		far.run(far.node.Operator().Restart)
		s.runFor(300 * ms)
		s.crash(far.machine, time.Minute)
		s.requireWithin(3*time.Second, home[0])
	})
}

// The oracle fails the run if the leaver drops its copy too soon.
func TestAFarCopyStaysUntilItsSuccessorHasEveryWrite(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		s.loses = func(k *packet) bool {
			return s.disks[k.to].region != "a" && k.to != far.id && carriesValues(k.Envelope) && k.Shard == 1
		}
		s.drain(far.machine)
		s.stepUntil(func() bool { return len(s.chains[1].proposals) > 0 })
		s.doTo(s.object, home[0].id, opWrite)
		s.runFor(time.Minute)
		s.require(!s.chains[1].installed.Has(far.id) && !far.gone, "the far copy has not left its seat and kept its data")
		s.loses = nil
		s.awaitDone(handoverLimit, "the drain", func() bool { return far.gone })
	})
}

func TestALeaverIsTheFarCopyAgainIfNobodyElseCanBe(t *testing.T) {
	t.Run("no member has been refreshed", func(t *testing.T) { loseSuccessor(t, false) })
	t.Run("the home has been refreshed", func(t *testing.T) { loseSuccessor(t, true) })
}

func loseSuccessor(t *testing.T, homeRefreshed bool) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		s.loses = is[*reconfig.Refresh]
		others := slices.DeleteFunc(s.running(), func(p *process) bool { return p.region == "a" || p == far })
		for _, p := range others {
			members := s.reachableMembers(nil, p)
			members[slices.IndexFunc(members, func(m node.Member) bool { return m.ID == far.id })].State = placement.Leaving
			p.liedUntil = s.now + time.Minute
			p.tell(members)
		}
		s.stepUntil(func() bool { return !s.chains[1].installed.Has(far.id) })
		if homeRefreshed {
			s.loses = func(k *packet) bool { return is[*reconfig.Refresh](k) && s.disks[k.to].region != "a" }
			s.runFor(2 * time.Second)
		}
		for _, p := range others {
			s.remove(p.machine, "dies")
		}
		s.loses = nil
		c := s.call(home[0], opWrite, s.object, callLimit, nil)
		if s.runFor(callLimit + time.Second); c.status != register.OK {
			s.failf("%v fails, though %v is up and has a copy", c, far)
		}
	})
}

// A server at home is told that the far copy is leaving, and that no server outside the home is left.
// If it is told that a member is restarting too, its plan can't tell that the others are at home, and only the newcomer's own check is left.
func TestTheFarCopyIsNeverReplacedAtHome(t *testing.T) {
	offerFarSeatAtHome(t, placement.Live)
	offerFarSeatAtHome(t, placement.Restarting)
}

func offerFarSeatAtHome(t *testing.T, firstAtHome placement.State) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		for _, p := range s.running() {
			if p.region != "a" || slices.Contains(home, p) {
				continue
			}
			members := slices.DeleteFunc(s.reachableMembers(nil, p), func(m node.Member) bool { return m.Region != "a" })
			members[slices.IndexFunc(members, func(m node.Member) bool { return m.ID == home[0].id })].State = firstAtHome
			p.liedUntil = s.now + 20*time.Second
			p.tell(append(members, node.Member{ID: far.id, Region: far.region, Cluster: s.clusterConfig.ID, State: placement.Leaving}))
		}
		s.runFor(20 * time.Second)
		for _, c := range s.chains[1].configs {
			s.require(slices.ContainsFunc(c.Members, func(id quorum.ServerID) bool { return s.disks[id].region != "a" }), "a configuration lies in the home")
		}
	})
}

func TestCallsThatNeedAFarCopyOrRegionCrowdNoOthersOut(t *testing.T) {
	playWithFarCopy(t, space.Zone, 3, func(s farScene) {
		home, _ := s.members()
		s.loses = func(k *packet) bool { return (k.from.region == "a") != (s.disks[k.to].region == "a") }
		s.runFor(2 * time.Second)
		stopped := s.objects[0]
		for range 1000 {
			home[0].run(func() {
				home[0].do(node.Request{Op: node.Read, Name: stopped.name, Timeout: 10 * time.Second}, func(node.Reply) {})
			})
		}
		s.runFor(time.Second)
		s.requireWithin(atHome, home[0])
	})
}

func TestNoSpaceThatSurvivesARegionIsFoundedWithoutAFarCopy(t *testing.T) {
	m := withHeartbeats(9, 3)
	m.Spaces = []space.Space{{Name: "plaza", Home: "a", Far: "b", Survive: space.Region, Shards: 1}}
	playWith(t, m, func(s scene) {
		until := s.now + 3*time.Second
		s.loses = func(k *packet) bool { return is[*node.CatalogueNews](k) && k.from.region != "a" && s.now < until }
		s.createSpaceAt(s.where("a")[0].id)
		s.require(s.regionsOf(s.chains[1].configs[0]) != "aaa", "it is founded in its home alone")
	})
}
