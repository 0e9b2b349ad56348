package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// sweptByALostTime has a counter fall due for the given servers, whose clocks are then set back by an hour.
// It returns another counter, which has since been given a minute to live.
func (s scene) sweptByALostTime(ahead ...quorum.ServerID) *counter {
	fast := quorum.Set(ahead)
	s.loses = func(k *packet) bool { return fast.Has(k.from.id) != fast.Has(k.to) }
	for _, id := range ahead {
		s.listener(id).skew = time.Hour
	}
	s.runFor(10 * time.Second)
	for _, id := range ahead {
		s.listener(id).skew = 0
	}
	s.runFor(5 * time.Second)
	s.loses = nil
	s.runFor(10 * time.Second)
	o := s.newCounter("u1")
	s.counters = append(s.counters, o)
	put := s.newCounterCall(o, writeCounter)
	put.req.Attempt.TTL = time.Minute
	s.require(s.succeedsAt(s.listener(1), put), "the put failed")
	return o
}

// The oracle fails the run if the counter goes early.
func TestALoneServersSweepBindsNobody(t *testing.T) {
	leased(t, 10*time.Minute, func(s scene, _ *counter) {
		o := s.sweptByALostTime(1)
		s.require(s.succeedsAt(s.listener(1), s.newCounterCall(o, addTo)), "an add failed")
	})
}

// requireAddKeepsCount requires an add to succeed, and to be the direct successor of the version that server 1 has.
func (s scene) requireAddKeepsCount(p *process, o *counter) {
	before, add := s.disks[1].others[o.name], s.newCounterCall(o, addTo)
	s.require(!before.Value.Deleted && s.succeedsAt(p, add), "every server is up, but an add fails")
	s.require(add.tag.RMW == before.Tag.RMW+1 && p.disk.others[o.name].Value.Expires == before.Value.Expires, "an add took the counter for expired")
}

// A majority has swept, but not this counter.
func TestAHorizonThatIsAheadDeletesNothingEarly(t *testing.T) {
	leased(t, 10*time.Minute, func(s scene, _ *counter) {
		s.mix.Unconfirmed = false // the first counter does go early, by the true time
		o := s.sweptByALostTime(1, 2)
		s.requireAddKeepsCount(s.listener(1), o)
		s.runFor(time.Minute)
		s.require(s.succeedsAt(s.listener(1), s.newCounterCall(o, addTo)), "an add failed after the counter's time")
	})
}

// The same, but the horizon is only seconds ahead.
func TestAHorizonThatIsAheadBySecondsDeletesNothingEarly(t *testing.T) {
	leased(t, 10*time.Minute, func(s scene, _ *counter) {
		s.mix.Unconfirmed = false
		s.sweptByALostTime(1, 2)
		untilHorizon := func() time.Duration {
			return time.Duration(s.disks[1].records[0].Horizon.Expired-s.trueTime()) * time.Microsecond
		}
		s.runFor(untilHorizon() - 4*time.Second)
		o := s.newCounter("u2")
		s.counters = append(s.counters, o)
		put := s.newCounterCall(o, writeCounter)
		put.req.Attempt.TTL = 3 * time.Second
		s.require(s.succeedsAt(s.listener(1), put), "the put failed")
		s.requireAddKeepsCount(s.listener(1), o)
		s.require(untilHorizon() > time.Second, "the counter's time is over")
		s.runFor(5 * time.Second)
		s.require(s.succeedsAt(s.listener(1), s.newCounterCall(o, addTo)), "an add failed after the counter's time")
	})
}

// A member that still has the version before a renewal asks for that one's expiry.
func TestAHorizonThatIsAheadLetsNoOldExpiryDeleteARenewal(t *testing.T) {
	leased(t, 10*time.Minute, func(s scene, _ *counter) {
		s.mix.Unconfirmed = false
		o, p := s.sweptByALostTime(1, 2), s.listener(1)
		stale := &update.Update{Action: update.Delete, Condition: update.IfExpiresAt, Version: register.Tag{Time: s.trueTime()}}
		p.run(func() {
			p.node.Do(node.Request{Op: node.Update, Name: o.name, Update: stale, Timeout: time.Second}, func(node.Reply) {})
		})
		s.runFor(2 * time.Second)
		s.require(!p.disk.others[o.name].Value.Deleted, "the renewed counter was deleted")
	})
}

// A first add has the members raise a fence. In that view they all agree to a sweep, whose last step is lost, and the clocks are set back.
// It may yet arrive, so the next add must wait for another GC, which is held up.
// So too if they restart, or if it has reached server 3, which then can't be heard.
func TestAHorizonThatIsAheadBindsWhileItsSweepMayTakeEffect(t *testing.T) {
	for _, c := range []struct {
		reaches quorum.ServerID
		restart bool
	}{{}, {restart: true}, {reaches: 3}} {
		reaches := c.reaches
		leased(t, 10*time.Minute, func(s scene, _ *counter) {
			s.mix.Unconfirmed = false
			o, p := s.sweptByALostTime(1, 2), s.listener(1)
			s.requireAddKeepsCount(p, o)
			s.runFor(time.Second)
			agreed := false
			s.loses = func(k *packet) bool {
				agreed = agreed || is[*reconfig.Objections](k) && k.to == 3
				return is[*reconfig.Swept](k) || is[*reconfig.Objections](k) && k.to != reaches || is[*register.Message](k)
			}
			setClocks := func(skew time.Duration) {
				for _, p := range s.running() {
					p.skew = skew
				}
			}
			setClocks(time.Minute)
			s.stepUntil(func() bool { return agreed && (reaches == 0 || s.disks[3].others[o.name].Value.Deleted) })
			setClocks(0)
			s.runFor(3 * time.Second)
			s.loses = func(k *packet) bool { return k.from.id == reaches || is[*reconfig.Hold](k) }
			if c.restart {
				for _, m := range s.machines {
					s.crash(m, 0)
				}
				s.runFor(10 * time.Second)
			}
			add := s.newCounterCall(o, addTo)
			s.require(!s.succeedsAt(s.listener(1), add), "an add has taken the tombstone's tag")
		})
	}
}
