package clock

import (
	"math"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// runUntil fails the test unless done holds within a minute.
func (w *timeWorld) runUntil(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := w.now + time.Minute; !done(); w.step(noCheck) {
		if w.now > end {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

// Every clock is 30 s ahead until two servers stop for a minute, and is then set right. So the two have no sign that the
// third, behind a cut, has a later time. They stop again as soon as one can date an object, and the other has a slow disk.
func TestATimeWithNoSignOfALeadDoesNotReturn(t *testing.T) {
	for seed := range *clockSeeds {
		w := newTimeWorld(seed, 3)
		dater, slow := w.servers[0], w.servers[1]
		for _, s := range w.servers {
			s.wrong = 30 * time.Second
			w.boot(s)
		}
		w.runFor(5*time.Second, noCheck)
		w.cut = 2
		w.outlive()
		for _, s := range w.servers {
			s.wrong = 0
		}
		slow.syncsIn = 10
		w.boot(dater)
		w.boot(slow)
		w.runUntil(t, "the time", func() bool { return dater.Confirmed })
		was := w.lead(dater)
		w.stop(dater)
		w.cut, slow.syncsIn = -1, 0
		w.boot(slow)
		w.runFor(10*time.Second, func(s *timeServer) { // two claims that differ, so both wait for the third
			if (s == slow || s.Confirmed) && w.lead(s)-was > 100*time.Millisecond {
				t.Fatalf("the clock of server %d has gained %v", s.id, w.lead(s)-was)
			}
		})
		w.boot(dater)
		w.requireNoGain(t, was)
	}
}

// Nine servers start, and six stop again before they have saved the time. The rest restart. Every clock is right.
func TestAColdStartThatIsCutShortLeavesAWayOut(t *testing.T) {
	w := newTimeWorld(1, 9)
	w.requireConfirmed(t, 5*time.Second)
	w.stopAll()
	few, most := w.servers[:3], w.servers[3:]
	for _, s := range most {
		s.syncsIn = math.MaxInt
	}
	w.coldStart(w.servers...)
	for _, s := range most {
		w.stop(s)
	}
	w.requireConfirmed(t, time.Minute) // until the rest restart, they keep the time
	w.coldStart(few...)
	w.runFor(time.Minute, w.rightIfConfirmed(t))
	for _, s := range few {
		if _, saves := s.ToSave(w.timer(s)); s.Confirmed || !s.IsLowerBound(w.timer(s)) || !saves {
			t.Errorf("server %d is confirmed: %t; dates updates: %t; saves their time: %t", s.id, s.Confirmed, s.IsLowerBound(w.timer(s)), saves)
		}
	}
	succeed(t, few[0].Confirm(fleetTime+w.now, w.timer(few[0])))
	w.requireConfirmed(t, 10*time.Second)
}

// moveTo gives every shard the same members, in a configuration with this number.
func (w *timeWorld) moveTo(number uint64, members ...*timeServer) {
	view := quorum.View{Current: quorum.Config{Number: number}}
	for _, s := range members {
		view.Current.Members = append(view.Current.Members, s.id)
	}
	w.views = []quorum.View{view}
	for _, s := range w.servers {
		if w.runs(s) {
			s.voters = NewVoters(s.id, w.views)
		}
	}
}

// Two servers stop, and others take their seats. They come back behind a cut, with slow clocks and the views that they had.
// Whatever the cluster dated by their time would go early, as it steps forward to its members' wall clocks again.
func TestServersThatLostTheirSeatsSetNoClock(t *testing.T) {
	for seed := range 2 * *clockSeeds {
		w, recovery := newTimeWorld(seed, 6), seed%2 == 1
		first, second, stays, heirs := w.servers[0], w.servers[3], w.servers[1], []*timeServer{w.servers[2], w.servers[4]}
		for _, s := range w.servers {
			s.near = quorum.Set{1, 2, 3, 4, 5, 6}
		}
		w.moveTo(1, first, second, stays)
		w.requireConfirmed(t, 5*time.Second)
		known := map[*timeServer][]quorum.View{first: w.views, second: w.views}
		if w.stop(first); !recovery {
			w.moveTo(2, heirs[0], second, stays)
			known[second] = w.views
		}
		w.stop(second)
		w.moveTo(3, heirs[0], heirs[1], stays)
		w.requireConfirmed(t, time.Minute)

		check := func(s *timeServer) {
			if known[s] == nil {
				w.rightIfConfirmed(t)(s)
			}
		}
		w.cut = first.region()
		for _, s := range []*timeServer{first, second, first, second} {
			s.wrong = -time.Hour
			w.boot(s)
			s.voters = NewVoters(s.id, known[s])
			w.runFor(10*time.Second, check)
		}
		w.cut = -1
		w.moveTo(3, heirs[0], heirs[1], stays)
		w.runFor(10*time.Second, check)
		w.requireConfirmed(t, time.Second)
	}
}

// With a lead, a server restarts in the midst of a cold start, sets its clock, and dies before anybody has heard of that.
// The other two run for ten minutes. Then the first comes back.
func TestATimeThatNobodyHeardOfTurnsNoClockBack(t *testing.T) {
	w := worldWithALead(1)
	lone, other := w.servers[0], w.servers[1]
	hear := w.hearAndSave
	restart := func(servers ...*timeServer) { // and wait out the search for other members
		for _, s := range servers {
			w.boot(s)
		}
		w.now += time.Second
	}
	w.stopAll()
	restart(lone, other)
	hear(other, lone)
	lone.Observe(other.id, other.Read(w.timer(other)), w.timer(lone), 0, 0)
	restart(lone)
	hear(lone, other)
	w.stop(lone)
	w.boot(w.servers[2])
	w.confirmAfterAWait(t, other)
	w.runFor(10*time.Minute, noCheck)
	was := w.lead(other)
	w.requireNoGain(t, was)
	w.boot(lone)
	w.runFor(10*time.Second, noCheck)
	if w.requireNoGain(t, was); was-w.lead(other) > Tolerance {
		t.Errorf("the cluster clock went back by %v", was-w.lead(other))
	}
}
