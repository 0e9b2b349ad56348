package dashboard

import (
	"cmp"
	"slices"
	"time"
)

const (
	// StepLength is the resolution of a History. Each step is one Sample.
	StepLength = sampleSeconds * time.Second
	// A History covers a quarter of an hour.
	maxSteps = int(15 * time.Minute / StepLength)
	maxMarks = 256
)

// Step is p99 in milliseconds, failures a second and copied bytes a second.
// It is an array because every server sends all its steps to the one that shows them.
type Step [3]float32

// Mark is a server that was replaced or died.
type Mark struct {
	Server string  `json:"server"`
	Region string  `json:"region"`
	Died   bool    `json:"died"`
	Ago    float64 `json:"ago_seconds"`
}

// History is one server's last quarter of an hour, or a region's. It holds ages and
// no times, so histories can be merged whatever their servers' clocks say.
type History struct {
	Steps []Step `json:"steps"` // the latest first
	Marks []Mark `json:"marks,omitempty"`
}

// Then returns the history one step later.
func (h History) Then(t Traffic, copiedBytes uint64, marks []Mark) History {
	step := Step{float32(max(t.Reads.P99MS, t.Writes.P99MS)), float32(t.Failures), float32(copiedBytes / sampleSeconds)}
	for _, m := range h.Marks {
		if m.Ago += StepLength.Seconds(); m.Ago < float64(maxSteps)*StepLength.Seconds() && len(marks) < maxMarks {
			marks = append(marks, m)
		}
	}
	return History{append([]Step{step}, h.Steps[:min(len(h.Steps), maxSteps-1)]...), marks}
}

// merge adds another server's steps. Percentiles can't be added up, so it keeps the worse p99.
func merge(sum, steps []Step) []Step {
	if sum == nil {
		sum = []Step{} // not null in JSON
	}
	sum = append(sum, make([]Step, max(0, len(steps)-len(sum)))...)
	for i, s := range steps {
		sum[i] = Step{max(sum[i][0], s[0]), sum[i][1] + s[1], sum[i][2] + s[2]}
	}
	return sum
}

// firstMarks keeps the earliest of the servers' marks for each event.
func firstMarks(marks []Mark) []Mark {
	slices.SortFunc(marks, func(a, b Mark) int { return cmp.Or(cmp.Compare(a.Server, b.Server), cmp.Compare(b.Ago, a.Ago)) })
	return slices.CompactFunc(marks, func(a, b Mark) bool { return a.Server == b.Server && a.Died == b.Died })
}
