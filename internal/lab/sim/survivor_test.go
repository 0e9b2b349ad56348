package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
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

// A majority has swept, so that binds. The add can't be made, but it must not end the counter's life.
func TestAHorizonThatIsAheadDeletesNothingEarly(t *testing.T) {
	leased(t, 10*time.Minute, func(s scene, _ *counter) {
		s.mix.Unconfirmed = false // the first counter does go early, by the true time
		o := s.sweptByALostTime(1, 2)
		s.require(!s.succeedsAt(s.listener(1), s.newCounterCall(o, addTo)), "an add took the counter for expired")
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
		add := s.newCounterCall(o, addTo)
		s.attemptAt(s.listener(1), add, time.Second)
		s.runFor(time.Second)
		s.require(untilHorizon() > time.Second, "the counter's time is over")
		s.require(!add.succeeded, "an add took the counter for expired")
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
