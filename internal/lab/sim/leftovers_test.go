package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

const oldLock = "mass/0"

func TestAFloorIsNotRaisedAtAMemberThatMissedTheCollectionsEnd(t *testing.T) {
	for victim := range quorum.ServerID(3) {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint("member ", victim+1, ", restarts: ", restarts), func(t *testing.T) {
				play(t, func(s scene) {
					s.takeAndReleaseOldLock()
					s.runFor(20 * time.Second)
					m, missed := s.listener(victim+1).machine, false
					s.loses = func(k *packet) bool {
						msg, ok := k.Body.(*reconfig.Message)
						if !ok || msg.Kind != reconfig.Forget || missed || k.to != m.id && victim > 0 {
							return false
						}
						if missed = true; restarts {
							s.after(0, func() { s.stop(m) })
							s.after(500*ms, func() { s.start(m) })
						}
						return true
					}
					s.raiseFloorAndTakeOldLock()
					s.require(missed, "no collection has ended")
				})
			})
		}
	}
}

func TestAFloorIsNotRaisedOverALockThatWasJustReleased(t *testing.T) {
	play(t, func(s scene) {
		s.takeAndReleaseOldLock()
		s.runFor(time.Second)
		s.raiseFloorAndTakeOldLock()
	})
}

func TestAFloorIsNotRaisedOverALockWhoseRenewalsFail(t *testing.T) {
	play(t, func(s scene) {
		s.takeAndReleaseOldLock()
		p := s.anyReady()
		var renew func()
		renew = func() {
			if !p.disk.others[oldLock].Value.Deleted {
				return
			}
			p.run(func() {
				u := &update.Update{Action: update.Add, Condition: update.IfPresent}
				p.do(node.Request{Op: node.Update, Name: oldLock, Update: u, Timeout: time.Second}, func(node.Reply) {})
			})
			s.after(300*ms, renew)
		}
		s.runFor(time.Second)
		renew()
		s.runFor(time.Second)
		floor := s.raiseFloorAsARestore()
		s.require(s.updateOldLock(update.Update{Action: update.Add, Condition: update.IfAbsent}).Time >= floor, "the lock was taken under the floor")
	})
}

// The members first hear of a floor some time after it has passed.
func TestAFloorIsNotRaisedOverALockThatWasAskedForJustAfterIt(t *testing.T) {
	play(t, func(s scene) {
		s.takeAndReleaseOldLock()
		s.runFor(3 * time.Second)
		p := s.anyReady()
		floor := p.Time()
		s.runFor(100 * ms)
		p.run(func() {
			u := &update.Update{Action: update.Add, Condition: update.IfPresent}
			p.do(node.Request{Op: node.Update, Name: oldLock, Update: u, Timeout: time.Second}, func(node.Reply) {})
		})
		s.runFor(time.Second)
		s.raiseFloorTo(floor)
		s.require(s.updateOldLock(update.Update{Action: update.Add, Condition: update.IfAbsent}).Time >= floor, "the lock was taken under the floor")
	})
}

func (s scene) updateOldLock(u update.Update) (tag register.Tag) {
	p := s.anyReady()
	p.run(func() {
		p.do(node.Request{Op: node.Update, Name: oldLock, Update: &u, Timeout: 2 * time.Second}, func(r node.Reply) {
			s.require(r.Status == register.OK && r.Verdict == update.Applied, "an update was not applied")
			tag = r.Version.Tag
		})
	})
	s.stepUntil(func() bool { return !tag.IsZero() })
	return tag
}

func (s scene) takeAndReleaseOldLock() {
	s.updateOldLock(update.Update{Action: update.Add})
	s.updateOldLock(update.Update{Action: update.Delete})
}

func (s scene) raiseFloorAsARestore() (floor uint64) {
	floor = s.anyReady().Time() - 1000
	s.raiseFloorTo(floor)
	return floor
}

// raiseFloorTo asks until every member agrees in one round.
func (s scene) raiseFloorTo(floor uint64) {
	for began, agreed := s.now, new(0); *agreed < 3; {
		s.require(s.now-began < 2*time.Minute, "the floor is never raised")
		p, round := s.anyReady(), new(0)
		p.run(func() {
			for _, id := range p.node.View(0).Members() {
				p.node.DoAt(id, 0, node.Request{Op: node.RaiseFloor, Known: register.Tag{Time: floor}, Timeout: time.Second}, func(r node.Reply) {
					if r.Status == register.OK {
						*round++
					}
				})
			}
		})
		s.runFor(400 * ms)
		agreed = round
	}
}

func (s scene) raiseFloorAndTakeOldLock() {
	floor := s.raiseFloorAsARestore()
	for _, m := range s.machines {
		s.require(m.disk.others[oldLock].Tag.IsZero(), "a member still has the tombstone")
	}
	s.require(s.updateOldLock(update.Update{Action: update.Add, Condition: update.IfAbsent}).Time >= floor, "the lock was taken under the floor")
}
