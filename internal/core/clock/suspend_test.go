package clock

import (
	"testing"
	"time"
)

// suspendAll stops every timer for a minute. It returns the most that a confirmed time is behind in the next ten seconds.
func (w *timeWorld) suspendAll() (behind time.Duration) {
	w.now += time.Minute
	for _, s := range w.servers {
		s.zero += time.Minute
	}
	w.runFor(10*time.Second, func(s *timeServer) {
		if s.Confirmed {
			behind = max(behind, -w.lead(s))
		}
	})
	return behind
}

// confirmHold requires that the first server comes to wait for an operator's word, and gives that.
func (w *timeWorld) confirmHold(t *testing.T) {
	t.Helper()
	first := w.servers[0]
	if w.requireWait(t, first); first.Status() != WallsStepped {
		t.Fatalf("the status is %d", first.Status())
	}
	succeed(t, w.confirm(first))
}

// Whatever is dated by the old time expires early when the clock then steps forward.
func TestServersThatWereSuspendedTogetherDateNothingByTheOldTime(t *testing.T) {
	for seed := range uint64(12) {
		w := newTimeWorld(seed, 3)
		w.requireConfirmed(t, 5*time.Second)
		if behind := w.suspendAll(); behind > time.Second {
			t.Errorf("seed %d: a time was confirmed that was %v behind", seed, behind)
		}
		w.confirmHold(t)
		w.requireConfirmed(t, 5*time.Second)
	}
}

// The step comes only when that member is back.
func TestASuspensionBesideADeadMemberDatesNothingByTheOldTime(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	w.stop(w.servers[2])
	behind := w.suspendAll()
	w.boot(w.servers[2])
	w.runFor(10*time.Second, func(*timeServer) {})
	if step := behind + w.lead(w.servers[0]); step > time.Second {
		t.Errorf("a confirmed time stepped forward by %v", step)
	}
}

// The advice for a dispute is to restart a server, and none is at fault here.
func TestAServerThatAwaitsAStepReportsNoDispute(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	w.stop(w.servers[2])
	w.now += time.Minute
	for _, s := range w.servers {
		s.zero += time.Minute
	}
	w.runFor(10*time.Second, func(s *timeServer) {
		if s.Status() == Disputed {
			t.Fatal("it reports a dispute")
		}
	})
}

// With a lead, two servers of three are suspended. The third is no quorum, but every member's claim bears it out.
func TestWithALeadSuspendedServersTakeTheTimeOfOneThatRanOn(t *testing.T) {
	w := worldWithALead(1)
	was := w.lead(w.servers[2])
	for _, s := range w.servers[:2] {
		s.wakeAt = w.now + time.Minute
	}
	w.runFor(time.Minute-time.Second, noCheck)
	for _, s := range w.servers[:2] {
		s.zero += time.Minute
	}
	if w.requireNoGain(t, was); was-w.lead(w.servers[0]) > Tolerance {
		t.Errorf("the clock went back by %v", was-w.lead(w.servers[0]))
	}
}
