package health

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// queued is late enough to be felt, and far from sick.
const queued = 18 * time.Millisecond

func newCrowdedBench() *bench {
	b := newBench()
	b.own.Relievable, b.report.Wait = true, 2*time.Millisecond
	return b
}

// until returns how long it takes for the verdict to match, or most.
func (b *bench) until(most time.Duration, match func(Sickness) bool) (took time.Duration) {
	for ; took < most && !match(b.Verdict()); took += timing.ProbeRound {
		b.run(timing.ProbeRound)
	}
	return took
}

func isStrained(s Sickness) bool { return s.Strained }

func TestWhenAServerWithAQueueIsStrained(t *testing.T) {
	for name, c := range map[string]struct {
		arrange  func(*bench)
		strained bool
	}{
		"short of CPU":                    {func(*bench) {}, true},
		"with a queue in its link":        {func(b *bench) { b.own.Stall = 0; b.slow(queued) }, true},
		"the busiest of its region":       {func(b *bench) { b.own.Busy, b.own.Work = true, 3000 }, true},
		"with a slow disk":                {func(b *bench) { b.own.Stall, b.own.Sync = 0, queued }, false},
		"beside one that waits too":       {func(b *bench) { b.report.Wait = queued / 2 }, false},
		"beside one that has no room":     {func(b *bench) { b.report.Busy = true }, false},
		"beside one that has a queue":     {func(b *bench) { b.own.Stall, b.report = 4*queued, Report{Late: mostWait, Wait: mostWait} }, false},
		"with nobody to take its clients": {func(b *bench) { b.own.Relievable = false }, false},
	} {
		b := newCrowdedBench()
		b.own.Stall = queued
		c.arrange(b)
		if b.run(20 * time.Second); b.Verdict() != (Sickness{Strained: c.strained}) {
			t.Errorf("%s: the verdict is %+v", name, b.Verdict())
		}
	}
}

func TestAStrainedServerWaitsLongerForItsClientsEachTime(t *testing.T) {
	b, least := newCrowdedBench(), timing.Notice
	for range 3 {
		b.own.Stall = queued
		if took := b.until(time.Minute, isStrained); took > window*timing.ProbeRound {
			t.Fatalf("its clients leave after %v", took)
		}
		b.own.Stall = 0
		if took := b.until(time.Hour, func(s Sickness) bool { return !s.Strained }); took < least || took > least+timing.Gossip {
			t.Fatalf("they are back after %v, not %v", took, least)
		}
		least *= 2
	}
}

func TestAStrainedServerThatStillFreezesIsSick(t *testing.T) {
	b := newCrowdedBench()
	b.own.Stall = 2 * queued
	b.until(time.Minute, isStrained)
	if took := b.until(time.Minute, Sickness.Sick); took < timing.Gossip || took > 2*timing.Gossip || b.Verdict().Cause != SlowCPU {
		t.Fatalf("%v after its clients have left, the verdict is %+v", took, b.Verdict())
	}
	b.own.Stall = 0
	if took := b.until(time.Minute, func(s Sickness) bool { return !s.Sick() }); took < probation[2] || took > timing.Notice {
		t.Errorf("it is well after %v without a freeze", took)
	}
}

func TestAStrainedServerTakesItsClientsBackEarly(t *testing.T) {
	for name, then := range map[string]func(*bench){
		"from neighbours that are overloaded": func(b *bench) { b.report.Wait = 3 * mostWait },
		"once it has copied its shards":       func(b *bench) { b.own.Copying = false },
	} {
		b := newCrowdedBench()
		b.own.Stall, b.own.Copying = queued, true
		b.until(time.Minute, isStrained)
		b.own.Stall = 0
		if b.run(10 * time.Second); !b.Verdict().Strained {
			t.Fatal("it takes them back while it is copying")
		}
		then(b)
		if took := b.until(time.Minute, func(s Sickness) bool { return !s.Strained }); took > timing.Gossip {
			t.Errorf("%s: they return after %v", name, took)
		}
	}
}

// Two of the three neighbours that it probes are sick, and so have no work.
func TestSickNeighboursCondemnNobodyByBeingIdle(t *testing.T) {
	const late = 60 * time.Millisecond
	b := newCrowdedBench()
	b.targets = append(b.targets, Target{ID: 4, Region: "a", Sick: true}, Target{ID: 5, Region: "a", Strained: true})
	b.own.Stall, b.report = late, Report{Late: late, Wait: late}
	b.idle = quorum.Set{4, 5}
	if b.run(20 * time.Second); b.Verdict() != (Sickness{}) {
		t.Errorf("a server that is as late as the other busy one is %+v", b.Verdict())
	}
}

// Hiccups are remembered for longer than copying is an excuse.
func TestCopyingLeavesNoVerdictBehind(t *testing.T) {
	b := newBench()
	b.own.Copying, b.copies = true, 50<<20
	for range 12 {
		b.slow(150 * time.Millisecond)
		b.run(timing.ProbeRound)
		b.slow(0)
		b.run(4 * timing.ProbeRound)
	}
	b.own.Copying, b.copies = false, 0
	if got := b.run(20 * time.Second); got.Sick() {
		t.Errorf("once it has finished, the verdict is %+v", got)
	}
}

func TestSickServerStaysBesideNeighboursThatSeldomHaveRoom(t *testing.T) {
	b := newBench()
	b.slow(150 * time.Millisecond)
	for range 10 {
		b.report.Busy = true
		b.run(2 * time.Second)
		b.report.Busy = false
		b.run(timing.ProbeRound)
	}
	if got := b.Verdict(); got != (Sickness{Cause: SlowLink}) {
		t.Errorf("the verdict is %+v", got)
	}
}
