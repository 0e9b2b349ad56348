package load

import (
	"math"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// tally builds a part's record.
type tally struct {
	regions []string
	faulty  map[int]bool // the seconds in which a fault lasts

	mu     sync.Mutex
	load   record.Load
	recent record.Histogram
}

type timing struct {
	server        string
	late, latency time.Duration
}

func newTally(w *workload.Workload, part workload.Part, clients int) *tally {
	t := &tally{regions: w.RegionNames(), faulty: map[int]bool{}, load: record.Load{
		Part: part, Clients: clients, Seconds: make([]record.Second, int(math.Ceil(w.Duration))),
		HotFrom: map[string]int64{}, Wrong: map[record.Failure]int64{}, Examples: map[record.Failure]string{},
	}}
	for i := range t.load.Seconds {
		t.load.Seconds[i].ByServer = map[string]record.Tally{}
	}
	for _, step := range w.Occurrences() {
		for at := int(step.At); step.For > 0 && float64(at) < min(step.At+step.For, w.Duration); at++ {
			t.faulty[at] = true
		}
	}
	return t
}

func (t *tally) count(o op, timing timing, out outcome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteWrong(out)
	add := func(h *record.Histogram) {
		if out.failure == "" {
			h.Add(timing.latency)
		} else {
			h.Failed++
		}
	}
	add(&t.recent)
	if o.due < 0 {
		return
	}
	second := &t.load.Seconds[int(o.due)]
	second.Late.Add(timing.late)
	server := second.ByServer[timing.server]
	server.Ops++
	add(&second.Latency[o.class])
	if t.faulty[int(o.due)] {
		add(&server.Latency)
	}
	if out.failure == "" {
		if out.op.Outcome == history.OK {
			second.Written += int64(o.size)
			if o.class == record.Swap {
				t.load.SwapsWon++
			}
		}
		server.Worst = max(server.Worst, timing.latency)
		if from := int(out.op.Value >> regionShift); o.class == record.HotRead && !out.isCounter && from < len(t.regions) {
			t.load.HotFrom[t.regions[from]]++
		}
	} else {
		server.Fail(out.failure, 1)
		t.noteExample(out)
	}
	second.ByServer[timing.server] = server
}

func (t *tally) countUntimed(out outcome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteWrong(out)
}

func (t *tally) countSleep(sleep record.Sleep) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.load.Sleeps = append(t.load.Sleeps, sleep)
}

func (t *tally) noteWrong(out outcome) {
	if out.failure == record.Missing || out.failure == record.Corrupt {
		t.load.Wrong[out.failure]++
		t.noteExample(out)
	}
}

func (t *tally) noteExample(out outcome) {
	if out.err != nil && t.load.Examples[out.failure] == "" {
		t.load.Examples[out.failure] = out.err.Error()
	}
}

// Recent returns the operations that have ended since it was last called.
func (g *Generator) Recent() record.Histogram {
	g.tally.mu.Lock()
	defer g.tally.mu.Unlock()
	recent := g.tally.recent
	g.tally.recent = record.Histogram{}
	return recent
}
