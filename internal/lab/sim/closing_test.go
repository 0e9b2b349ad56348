package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// The put comes at once, after the sequencer has been dropped, or after the update's state has been retired.
func TestAnObjectThatWasOnceUpdatedIsLeftToASweep(t *testing.T) {
	for _, gap := range []time.Duration{0, 2 * time.Second, time.Minute} {
		play(t, func(s scene) {
			o := s.newCounter("u0")
			s.counters = append(s.counters, o)
			s.require(s.succeedsAt(s.listener(1), s.newCounterCall(o, addTo)), "the add failed")
			s.runFor(gap)
			put := s.newCounterCall(o, writeCounter)
			put.req.Attempt.TTL = 2 * time.Second
			s.require(s.succeedsAt(s.listener(2), put), "the put failed")
			s.loses = func(k *packet) bool {
				if m, ok := k.Body.(*register.Message); ok {
					_, isUpdate := m.Payload.(*update.Message)
					s.require(!isUpdate, "the object needs an update of its own to expire")
				}
				return false
			}
			s.runFor(4 * time.Second)
			s.require(slices.ContainsFunc(slices.Collect(maps.Values(o.versions)), func(v *counterVersion) bool { return v.deleted && v.stored }), "the object has not expired")
		})
	}
}

// On slow disks a sequencer repeats its proposal, with no update in it. The first is then chosen, and answered, before the repeat.
func TestABallotIsClosedAfterARepeatedProposal(t *testing.T) {
	repeats := 0
	for sync := 50 * ms; sync <= 300*ms; sync += 50 * ms {
		play(t, func(s scene) {
			o, proposals := s.addCounter(), map[register.Tag]bool{}
			s.loses = func(k *packet) bool {
				if m, ok := k.Body.(*register.Message); ok {
					if u, ok := m.Payload.(*update.Message); ok && u.Kind == update.Promise {
						s.calmSync = sync
					} else if ok && u.Kind == update.Propose {
						proposals[m.Tag] = true
					}
				}
				return false
			}
			s.require(s.succeedsAt(s.listener(1), s.newCounterCall(o, addTo)), "the add failed")
			s.runFor(6 * time.Second)
			repeats += len(proposals) - 1
			for _, m := range s.machines {
				s.require(m.disk.others[register.InternalPrefix+"p"+o.name].Tag.RMW == 1, "the ballot of an idle object is open")
			}
		})
	}
	if repeats == 0 {
		t.Error("no proposal was repeated")
	}
}
