package health

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// outage holds every probe up until it ends.
func (b *bench) outage(d time.Duration) {
	var held []Probe
	for began := b.now; b.now < began+d; {
		held = append(held, b.Ask(b.targets, b.now))
		b.now += timing.ProbeRound
		own := b.own
		own.Heard = b.now-began < timing.Retry
		b.Review(own, b.now)
	}
	for _, p := range held {
		for _, t := range b.targets {
			b.Answered(t.ID, p.Seq, b.report, b.now)
		}
	}
}

// Stand-ins take its seats in each outage, and it is given them back after.
func TestAFlappingServerIsFoundThoughItIsCopying(t *testing.T) {
	b := newBench()
	b.own.Copying = true
	for range 2 {
		b.outage(2 * time.Second)
		b.run(3 * time.Second)
	}
	if !b.Verdict().Sick() {
		t.Error("it has no verdict after its second outage")
	}
}
