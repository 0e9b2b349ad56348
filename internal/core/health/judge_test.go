package health

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// bench runs a judge in region a, with one neighbour and two targets in region b. The simulator has whole clusters.
type bench struct {
	*Judge
	now     time.Duration
	targets []Target
	own     Own
	cores   float64
	copies  float64 // bytes a second
	report  Report
	idle    quorum.Set                          // they report no lateness
	late    func(quorum.ServerID) time.Duration // under a round
}

func newBench() *bench {
	b := &bench{Judge: NewJudge("a"), now: time.Second, own: Own{Heard: true, Work: 1000}, report: Report{Work: 1000}}
	b.targets = []Target{{ID: 1, Region: "a"}, {ID: 2, Region: "b"}, {ID: 3, Region: "b"}}
	b.slow(0)
	b.run(5 * time.Second)
	return b
}

func (b *bench) slow(by time.Duration) { b.late = func(quorum.ServerID) time.Duration { return by } }

// run returns the worst verdict in that time.
func (b *bench) run(d time.Duration) (worst Sickness) {
	for end := b.now + d; b.now < end; {
		p := b.Ask(b.targets, b.now)
		for _, t := range b.targets {
			report := b.report
			if b.idle.Has(t.ID) {
				report = Report{}
			}
			b.Answered(t.ID, p.Seq, report, b.now+time.Millisecond+b.late(t.ID))
		}
		b.now, b.own.Copied = b.now+timing.ProbeRound, b.own.Copied+uint64(b.copies*timing.ProbeRound.Seconds())
		b.own.CPU += time.Duration(b.cores * float64(timing.ProbeRound))
		if b.Review(b.own, b.now); b.Verdict().Sick() && !worst.Lasting {
			worst = b.Verdict()
		}
	}
	return worst
}

func TestWhatALateServerIsJudged(t *testing.T) {
	for name, c := range map[string]struct {
		arrange func(*bench)
		want    Sickness
	}{
		"alone in that":               {func(*bench) {}, Sickness{Cause: SlowLink, Lasting: true}},
		"like its neighbour":          {func(b *bench) { b.report.Late = 100 * time.Millisecond }, Sickness{}},
		"busy with more than it":      {func(b *bench) { b.own.Busy, b.own.Work = true, 1500 }, Sickness{}},
		"busy, like it":               {func(b *bench) { b.own.Busy, b.report.Busy, b.own.Work = true, true, 900 }, Sickness{}},
		"busy with less than it":      {func(b *bench) { b.own.Busy, b.own.Work = true, 600 }, Sickness{Cause: SlowCPU, Lasting: true}},
		"beside one that has no room": {func(b *bench) { b.report.Busy = true }, Sickness{Cause: SlowLink}},
		"beside one that is late too": {func(b *bench) {
			b.report.Late, b.own.Sync = 100*time.Millisecond, 200*time.Millisecond
		}, Sickness{Cause: SlowDisk}},
		"while it copies shards in":                    {func(b *bench) { b.own.Copying, b.copies = true, 1<<20 }, Sickness{}},
		"while it takes in empty shards, short of CPU": {func(b *bench) { b.own.Copying, b.own.Stall = true, 100*time.Millisecond }, Sickness{}},
		"only to one peer": {func(b *bench) {
			b.late = func(id quorum.ServerID) time.Duration { return time.Duration(id/3) * 150 * time.Millisecond }
		}, Sickness{}},
	} {
		b := newBench()
		b.slow(150 * time.Millisecond)
		c.arrange(b)
		if got := b.run(30 * time.Second); got != c.want {
			t.Errorf("%s: the verdict is %+v, not %+v", name, got, c.want)
		}
	}
}

// A thin link makes a server late, and also keeps it copying.
func TestCopyingExcusesNoThinLinkForLong(t *testing.T) {
	b := newBench()
	b.own.Copying, b.copies = true, 1e6/8
	if b.slow(200 * time.Millisecond); !b.run(3 * time.Second).Sick() {
		t.Error("a server that alone has been late for 3 s, while it copies 1 Mbit/s, is still well")
	}
}

func TestOneFreezeIsNoSicknessButManyAre(t *testing.T) {
	b := newBench()
	freeze := func(then time.Duration) Sickness {
		b.now, b.own.Stall = b.now+5*time.Second, 5*time.Second
		b.run(timing.ProbeRound)
		b.own.Stall = 0
		return b.run(then)
	}
	if got := freeze(10 * time.Second); got.Sick() {
		t.Errorf("one freeze gives %+v", got)
	}
	for range 5 {
		freeze(time.Second)
	}
	if !b.Verdict().Sick() {
		t.Error("five freezes give no verdict")
	}
}

func TestALinkThatIsSlowFromTheStartIsComparedWithItsNeighbours(t *testing.T) {
	b := newBench()
	b.Judge, b.report.Least = NewJudge("a"), time.Millisecond
	b.slow(150 * time.Millisecond)
	if got := b.run(5 * time.Second); got.Cause != SlowLink {
		t.Errorf("the verdict is %+v", got)
	}
}

// A report that fell with the verdict would condemn the neighbour, and the two would take turns.
func TestSickServerStillReportsItsLatenessOnceItsNeighbourIsAsSlow(t *testing.T) {
	const late = 150 * time.Millisecond
	for name, infect := range map[string]func(*bench){
		"link": func(b *bench) { b.slow(late) },
		"disk": func(b *bench) { b.own.Sync = late },
	} {
		b := newBench()
		infect(b)
		if !b.run(5 * time.Second).Sick() {
			t.Fatalf("%s: there is no verdict to lift", name)
		}
		b.report.Late = late
		for end := b.now + time.Minute; b.now < end; {
			b.run(timing.ProbeRound)
			if got := b.Report("a", b.now).Late; got < late/2 {
				t.Fatalf("%s: a server that is %v late reports %v", name, late, got)
			}
		}
		if b.Verdict().Sick() {
			t.Errorf("%s: a server that is no slower than its neighbour is still sick", name)
		}
	}
}
