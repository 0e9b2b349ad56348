package clock

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// With a lead, two servers of three are lost, and the third is recovered as the only member. The two start behind
// a cut, and wait. The cut heals, and they are given seats again, as the shards lack copies.
func TestAfterARecoveryNoLoneClockGoesBack(t *testing.T) {
	w := worldWithALead(1)
	survivor, old := w.servers[2], w.views
	w.outlive()
	w.moveTo(1, survivor)
	was := w.lead(survivor)

	w.cut, w.views = survivor.region(), old
	w.boot(w.servers[0])
	w.boot(w.servers[1])
	w.requireWait(t, w.servers[0])
	w.cut = -1
	w.runFor(time.Second, noCheck)
	w.moveTo(2, w.servers...)
	w.requireNoGain(t, was)
	for _, s := range w.servers {
		if back := was - w.lead(s); back > Tolerance {
			t.Errorf("server %d has confirmed a time that is %v behind the survivor's old one", s.id, back)
		}
	}
}

// The same, but the two have seats from the moment that the cut heals, and the survivor may have restarted meanwhile.
func TestServersThatWereGivenUpTakeTheSurvivorsTime(t *testing.T) {
	for seed := range 4 * *clockSeeds {
		w := worldWithALead(seed)
		survivor, old := w.servers[2], w.views
		w.outlive()
		w.moveTo(1, survivor)
		w.runFor(time.Second, noCheck)
		if w.cut = survivor.region(); seed%2 == 0 {
			w.boot(survivor)
			w.runFor(3*time.Second, noCheck)
		}
		was := w.lead(survivor)
		w.views = old
		w.boot(w.servers[0])
		w.boot(w.servers[1])
		w.requireWait(t, w.servers[0])
		w.cut = -1
		w.moveTo(2, w.servers...)
		w.runFor(5*time.Second, noCheck)
		if w.requireNoGain(t, was); was-w.lead(survivor) > Tolerance {
			t.Fatalf("seed %d: the clock went back by %v", seed, was-w.lead(survivor))
		}
	}
}

// A server is cut off, and the others stop and start again without it.
func TestAServerThatMissedAColdStartTakesNoClockForward(t *testing.T) {
	for seed := range *clockSeeds {
		w := worldWithALead(seed)
		w.cut = 2
		w.outlive()
		w.boot(w.servers[0])
		w.boot(w.servers[1])
		w.runFor(10*time.Second, noCheck)
		w.confirmAfterAWait(t, w.servers[0])
		was := w.lead(w.servers[0])
		w.cut = -1
		w.requireNoGain(t, was)
	}
}

// The same, but when the cut has healed, the others restart together.
func TestAServerThatMissedAColdStartTakesNoRestartedPairForward(t *testing.T) {
	for seed := range *clockSeeds {
		w := worldWithALead(seed)
		w.cut = 2
		w.outlive()
		w.boot(w.servers[0])
		w.boot(w.servers[1])
		w.runFor(10*time.Second, noCheck)
		w.confirmAfterAWait(t, w.servers[0])
		was := w.lead(w.servers[0])
		w.cut = -1
		w.boot(w.servers[0])
		w.boot(w.servers[1])
		w.confirmAfterAWait(t, w.servers[0])
		w.requireNoGain(t, was)
	}
}

// recoverAt is a recovery that restarts every shard with these members. The first of them runs it.
func (w *timeWorld) recoverAt(heirs ...*timeServer) {
	s := heirs[0]
	w.moveTo(w.views[0].Current.Number+quorum.RecoveryLeap, heirs...)
	s.adjust(w.timer(s)) // as SetVoters does
}

// With a lead, the survivor was down for a minute, in which another server ran recoveries.
func TestAServerWithAnEarlierRecoveryTakesNoClockForward(t *testing.T) {
	for earlier := range 4 {
		w := worldWithALead(1)
		lost, survivor, old := w.servers[0], w.servers[2], w.views
		w.stop(w.servers[1])
		w.stop(survivor)
		for range earlier {
			w.recoverAt(lost)
			w.runFor(time.Second, noCheck)
		}
		w.runFor(time.Minute, noCheck)
		w.stop(lost)

		w.views = old
		w.boot(survivor)
		w.recoverAt(survivor)
		w.runUntil(t, "the survivor's time", func() bool { return survivor.Confirmed })
		was := w.lead(survivor)
		w.boot(lost)
		w.requireNoGain(t, was)
	}
}

func worldOfFiveWithALead(seed uint64) *timeWorld {
	w := newTimeWorld(seed, 5)
	w.moveTo(1, w.servers...)
	for _, s := range w.servers {
		s.saved, s.near = s.saved+time.Hour, quorum.Set{1, 2, 3, 4, 5}
		w.boot(s)
	}
	w.runFor(10*time.Second, noCheck)
	return w
}

// worldWithTwoSurvivors has a lead. Two servers of five stopped two minutes before the rest, which restarted twice in that time.
// Only those two are running again.
func worldWithTwoSurvivors(seed uint64) (w *timeWorld, survivors, lost []*timeServer) {
	w = worldOfFiveWithALead(seed)
	survivors, lost = w.servers[:2], w.servers[2:]
	for _, group := range [][]*timeServer{lost, lost, survivors} {
		w.stopAll()
		for _, s := range group {
			w.boot(s)
		}
		w.runFor(time.Minute, noCheck)
	}
	return w, survivors, lost
}

// The survivors' wall clocks disagree, so the recovery leaves the time unconfirmed. The wrong one is set right, and they restart.
func TestARecoveryWithoutTheTimeOutlivesARestart(t *testing.T) {
	for seed := range *clockSeeds {
		w, survivors, lost := worldWithTwoSurvivors(seed)
		survivors[0].wrong = -time.Minute
		w.runFor(5*time.Second, noCheck)
		w.recoverAt(survivors...)
		if w.runFor(time.Second, noCheck); survivors[0].Confirmed {
			t.Fatal("two wall clocks that disagree have confirmed the time")
		}
		survivors[0].wrong = 0
		w.stopAll()
		w.runFor(time.Minute, noCheck)
		w.boot(survivors[0])
		w.boot(survivors[1])
		w.runUntil(t, "the survivors' time", func() bool { return survivors[0].Confirmed })
		was := w.lead(survivors[0])
		w.boot(lost[0])
		w.requireNoGain(t, was)
	}
}

// recoverAndStop is a recovery whose server stops when it has sent the only heir the forced views. It has answered no ping since.
func (w *timeWorld) recoverAndStop(s, heir *timeServer) {
	w.moveTo(1+quorum.RecoveryLeap, heir)
	s.adjust(w.timer(s)) // as SetVoters does
	w.stop(s)
	heir.Forget(s.id)
}

// The survivors have restarted and lack the time, or have run on behind a cut while the others restarted twice.
func TestARecoveryWhoseServerStopsAtOnceTakesNoClockForward(t *testing.T) {
	for seed := range *clockSeeds {
		w, survivors, lost := worldWithTwoSurvivors(seed)
		if seed%2 == 0 {
			w, survivors, lost = worldWithTwoRunningSurvivors(seed)
		}
		heir := survivors[1]
		w.recoverAndStop(survivors[0], heir)
		w.stop(heir)
		w.runFor(time.Minute, noCheck)
		w.stopAll()
		w.cut = -1
		w.boot(heir)
		w.runUntil(t, "the heir's time", func() bool { return heir.Confirmed })
		was := w.lead(heir)
		w.boot(lost[0])
		w.hearAndSave(heir, lost[0])
		w.runUntil(t, "the lost server to have a time", func() bool { return lost[0].Confirmed })
		w.requireNoGain(t, was)
	}
}

// worldWithTwoRunningSurvivors has a lead. Two servers of five are cut off, and the rest have restarted twice.
func worldWithTwoRunningSurvivors(seed uint64) (w *timeWorld, survivors, lost []*timeServer) {
	w = worldOfFiveWithALead(seed)
	survivors, lost = []*timeServer{w.servers[0], w.servers[3]}, []*timeServer{w.servers[1], w.servers[2], w.servers[4]}
	w.cut = 0
	for range 2 {
		for _, s := range lost {
			w.boot(s)
		}
		w.runFor(10*time.Second, noCheck)
	}
	return w, survivors, lost
}

// As in TestAServerWithAnEarlierRecoveryTakesNoClockForward, but that server's wall clock was ten minutes ahead.
func TestAnEarlierRecoveryByAFastClockTakesNoClockForward(t *testing.T) {
	w := worldWithALead(1)
	lost, survivor, old := w.servers[0], w.servers[2], w.views
	w.stop(w.servers[1])
	w.stop(survivor)
	lost.wrong = 10 * time.Minute
	w.boot(lost)
	w.recoverAt(lost)
	w.runFor(time.Minute, noCheck)
	w.stop(lost)

	w.views, lost.wrong = old, 0
	w.boot(survivor)
	w.recoverAt(survivor)
	w.runUntil(t, "the survivor's time", func() bool { return survivor.Confirmed })
	was := w.lead(survivor)
	w.boot(lost)
	w.hearAndSave(survivor, lost)
	if w.runFor(5*time.Second, noCheck); w.lead(survivor)-was > Tolerance {
		t.Errorf("the cluster clock has gained %v", w.lead(survivor)-was)
	}
}

// Two servers are taken for lost, and a recovery is abandoned before the survivor has its views.
// The lost servers come back after all, and set the time while the survivor is down.
func TestAnAbandonedRecoveryTakesNoClockForward(t *testing.T) {
	w := worldWithALead(1)
	lost, survivor := w.servers[:2], w.servers[2]
	w.outlive()
	w.runFor(time.Second, noCheck)
	w.stop(survivor)

	w.boot(lost[0])
	w.boot(lost[1])
	w.confirmAfterAWait(t, w.servers[0])
	w.runUntil(t, "the lost servers' time", func() bool { return lost[0].Confirmed })
	was := w.lead(lost[0])
	w.boot(survivor)
	if w.runFor(5*time.Second, noCheck); w.lead(lost[0])-was > Tolerance {
		t.Errorf("the cluster clock has gained %v", w.lead(lost[0])-was)
	}
}

// With a lead, a recovery restarts every shard with one survivor and two servers that have never had the time.
func TestNewcomersDoNotOutvoteASurvivorsLead(t *testing.T) {
	for seed := range *clockSeeds {
		w := worldWithALead(seed)
		survivor := w.servers[seed%3]
		was := w.lead(survivor)
		w.stopAll()
		stopped := w.now
		w.runFor(time.Minute, noCheck)
		w.boot(survivor)
		was -= w.now - stopped // the outage is left out
		for _, s := range w.servers {
			if s != survivor {
				w.replace(s, 0)
				w.hearAndSave(s, survivor) // which gives it its seats
			}
		}
		if w.requireNoGain(t, was); was-w.lead(survivor) > Tolerance {
			t.Fatalf("seed %d: the clock went back by %v", seed, was-w.lead(survivor))
		}
	}
}

// The survivor's wall clock was fast before the loss, and ignored. It runs on, or restarts, with no other server in reach.
func TestALoneHeirDoesNotBelieveAClockThatWasFast(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newTimeWorld(1, 3)
		w.moveTo(1, w.servers...)
		survivor := w.servers[2]
		survivor.wrong = 2 * time.Hour
		for _, s := range w.servers {
			w.boot(s)
		}
		w.runFor(10*time.Second, noCheck)
		w.stop(w.servers[0])
		if w.stop(w.servers[1]); restarts {
			w.boot(survivor)
		}
		w.runFor(time.Minute, noCheck)
		w.recoverAt(survivor)
		if w.runFor(time.Minute, noCheck); survivor.Confirmed && w.lead(survivor) > Tolerance {
			t.Errorf("restarts %v: the confirmed time is %v ahead", restarts, w.lead(survivor))
		}
	}
}

func TestALoneHeirDoesNotBelieveAClockThatHasGoneWrongInAnOutage(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.moveTo(1, w.servers...)
	for _, s := range w.servers {
		w.boot(s)
	}
	w.runFor(10*time.Second, noCheck)
	for _, s := range w.servers {
		w.stop(s)
	}
	survivor := w.servers[2]
	survivor.wrong = 2 * time.Hour
	w.boot(survivor)
	w.runFor(time.Minute, noCheck)
	w.recoverAt(survivor)
	if w.runFor(time.Minute, noCheck); survivor.Confirmed {
		t.Errorf("it has confirmed a time that is %v ahead", w.lead(survivor))
	}
}
