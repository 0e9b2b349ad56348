package report

import (
	"fmt"
	"strings"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// settleSeconds is how long the cluster is given to adapt to a fault that lasts.
const settleSeconds = 30

// Steady is the latency of one region's operations, from settleSeconds after a fault began until it ended.
type Steady struct {
	From   int    `json:"from_s"`
	Until  int    `json:"until_s"`
	Region string `json:"region"`
	Class  string `json:"class"`
	P99    Millis `json:"p99_ms"`
	Calm   Millis `json:"calm_p99_ms"`
}

func (r *Report) addSteady(run *record.Run) {
	classes := map[string][]record.Class{all: nil}
	for class := range record.Classes {
		classes[class.String()] = []record.Class{class}
	}
	seen := map[[2]int]bool{}
	for _, step := range r.steps() {
		from, until := int(step.At)+settleSeconds, int(min(step.At+step.For, run.Workload.Duration))
		if until-from < window || seen[[2]int{from, until}] {
			continue
		}
		seen[[2]int{from, until}] = true
		for _, l := range r.Latencies {
			if class, known := classes[l.Class]; known && l.Region != all && l.Calm > 0 {
				p99 := sum(bySecond(run, l.Region, class...)[from:until]).Quantile(0.99)
				r.Steady = append(r.Steady, Steady{from, until, l.Region, l.Class, Millis(p99), l.Calm})
			}
		}
	}
}

// steadyFacts relies on each region's rows ending with the one for all classes.
func (r *Report) steadyFacts(t *table) {
	var classes []string
	for _, s := range r.Steady {
		if s.Class != all {
			classes = append(classes, fmt.Sprintf("%s %.2f", s.Class, s.P99/s.Calm))
			continue
		}
		t.row("%d to %d s, %s\tp99 %v ms, %.2f times calm (%s)", s.From, s.Until, s.Region, s.P99, s.P99/s.Calm, strings.Join(classes, ", "))
		classes = nil
	}
}
