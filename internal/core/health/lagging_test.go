package health

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

func (b *bench) starve(work uint64) {
	b.own.Stall, b.own.Busy, b.own.Work = 400*time.Millisecond, true, work
}

func TestWhoLags(t *testing.T) {
	slowWayOut := func(b *bench) {
		b.late = func(id quorum.ServerID) time.Duration { return time.Duration(id/2) * 190 * time.Millisecond }
	}
	for name, c := range map[string]struct {
		arrange func(*bench)
		want    bool
	}{
		"starved":                           {func(b *bench) { b.starve(100) }, true},
		"overloaded":                        {func(b *bench) { b.starve(3000) }, false},
		"starved, with all the clients":     {func(b *bench) { b.starve(400); b.report.Work = 200 }, true},
		"overloaded little by little":       {func(b *bench) { b.starve(900); b.report.Work = 500 }, false},
		"starved, and the others are busy":  {func(b *bench) { b.starve(100); b.report.Busy = true }, false},
		"starved, and the others are late":  {func(b *bench) { b.starve(100); b.report.Late = 100 * time.Millisecond }, false},
		"with a disk that calls get round":  {func(b *bench) { b.own.Sync = 400 * time.Millisecond }, false},
		"with a slow way out of its region": {slowWayOut, true},
		"with a slow way out of a home":     {func(b *bench) { slowWayOut(b); b.own.Home = true }, false},
	} {
		b := newBench()
		b.run(10 * time.Second)
		c.arrange(b)
		if b.run(5 * time.Second); b.Verdict().Lagging != c.want {
			t.Errorf("%s: the verdict is %+v", name, b.Verdict())
		}
	}
}

func TestClientsAreTakenBackFromRegionsThatHaveNoRoom(t *testing.T) {
	b := newBench()
	expect := func(after time.Duration, want bool) {
		t.Helper()
		if b.run(after); b.Verdict().Lagging != want {
			t.Fatalf("the verdict is %+v", b.Verdict())
		}
	}
	b.starve(100)
	for _, pause := range []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute} {
		expect(5*time.Second, true)
		b.report.Busy = true
		expect(4*time.Second, true) // the clients' arrival is a burst
		expect(3*time.Second, false)
		b.report.Busy = false
		expect(pause-3*time.Second, false)
	}
}

// Its messages come in bursts, so in some rounds it seems to do more than the other regions.
func TestAServerThatLosesItsCPULagsWithinTwoSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		cores  float64 // of which it used 0.3
		rounds int
		want   bool
	}{
		"starved":          {0.05, 8, true},
		"overloaded":       {1, 40, false},
		"frozen just once": {0, 1, false},
	} {
		b := newBench()
		b.cores = 0.3
		b.run(10 * time.Second)
		b.cores = c.cores
		for round := range c.rounds {
			if b.starve(uint64(500 + 1000*(round%2))); c.rounds == 1 {
				b.now, b.own.Stall = b.now+5*time.Second, 5*time.Second
			}
			b.run(timing.ProbeRound)
		}
		if b.Verdict().Lagging != c.want {
			t.Errorf("%s: the verdict is %+v", name, b.Verdict())
		}
	}
}
