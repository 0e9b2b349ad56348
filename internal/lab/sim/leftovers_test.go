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
						if !is[*reconfig.Forget](k) || missed || k.to != m.id && victim > 0 {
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
			for _, id := range p.node.Status().View(0).Members() {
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

// One member drops the tombstone and finds no leftover. A read then gives it back, and the others drop theirs.
func TestAFloorIsNotRaisedOverATombstoneThatHasComeBack(t *testing.T) {
	for early := range quorum.ServerID(3) {
		t.Run(fmt.Sprint("member ", early+1), func(t *testing.T) {
			play(t, func(s scene) {
				s.takeAndReleaseOldLock()
				s.runFor(20 * time.Second)
				first, reader := s.listener(early+1), s.listener((early+1)%3+1)
				has := func() bool { return !first.disk.others[oldLock].Tag.IsZero() }
				read := func(p *process) {
					p.run(func() { p.do(node.Request{Op: node.Read, Name: oldLock, Timeout: time.Second}, func(node.Reply) {}) })
				}
				s.loses = func(k *packet) bool { // so that only the other two use the tombstone
					_, ok := k.Body.(*register.Message)
					return ok && has() && k.to == first.id
				}
				var step func()
				step = func() {
					if has() {
						read(reader)
						s.after(20*ms, step)
						return
					}
					s.loses = nil
					s.after(450*ms, func() { read(first) })
				}
				step()
				floor := s.raiseFloorAsARestore()
				for _, m := range s.machines {
					tag := m.disk.others[oldLock].Tag
					s.require(tag.IsZero() || tag.Time >= floor, "a member has a tombstone under the floor")
				}
			})
		})
	}
}

// A member that was voted out may have missed the collection's last step, and may take its seat back with its tombstones.
func TestAFloorIsNotRaisedWhileASeatCanBeTakenBack(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		victim, p := s.member(0), s.member(1)
		s.do(p.id, opWrite)
		floor := s.raiseFloorAsARestore()
		s.runFor(5 * time.Second)
		standIn := s.voteOut(victim, time.Hour)
		s.loses = func(k *packet) bool { // its backfill takes a while, as that of a large shard does
			return k.to == standIn.id && is[*reconfig.Values](k)
		}
		s.runFor(time.Second)
		raised := 0
		p.run(func() {
			for _, id := range p.node.Status().View(0).Members() {
				p.node.DoAt(id, 0, node.Request{Op: node.RaiseFloor, Known: register.Tag{Time: floor}, Timeout: time.Second}, func(r node.Reply) {
					if r.Status == register.OK {
						raised++
					}
				})
			}
		})
		s.runFor(time.Second)
		s.require(raised < 3, "the floor counts as raised beside a stand-in")
	})
}

// The member has the tombstone still: it was replaced before the restore, or its disk goes back to before it.
func TestAMemberThatReturnsAfterARestoreLowersNoVersion(t *testing.T) {
	for member := range 3 {
		for _, replaced := range []bool{false, true} {
			t.Run(fmt.Sprint("member ", member, ", replaced: ", replaced), func(t *testing.T) {
				playWith(t, withAge(withHeartbeats(4, 1)), func(s scene) {
					s.takeAndReleaseOldLock()
					s.runFor(5 * time.Second)
					m, other := s.member(member).machine, s.member((member+1)%3).machine
					snapshot := m.disk.clone()
					s.require(snapshot.others[oldLock].Value.Deleted, "the member has no tombstone")
					if replaced {
						s.stop(m)
					}
					s.runFor(20 * time.Second)
					floor := s.raiseFloorAsARestore()
					if replaced {
						s.start(m)
					} else {
						s.goBackUnnoticed(m, snapshot)
					}
					s.runFor(5 * time.Second)
					s.drain(other)
					s.runFor(time.Minute)
					s.require(m.gone || s.installed().Has(m.id), "the member has no seat")
					s.require(s.updateOldLock(update.Update{Action: update.Add, Condition: update.IfAbsent}).Time >= floor, "the lock was taken under the floor")
				})
			})
		}
	}
}
