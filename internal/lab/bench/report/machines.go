package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

const (
	// A machine has stalled if its probe waited for so long, and is full if its processors were so busy.
	stalledFor = 250 * time.Millisecond
	fullAbove  = 0.95
	// The text names only the longest spells.
	spellsShown = 5
)

// Machines is the worst that any machine's probe saw in a second of the measured time.
type Machines struct {
	Probed int     `json:"probed"`
	Late   Millis  `json:"timer_late_ms"`
	Touch  Millis  `json:"fresh_memory_ms"`
	Sync   Millis  `json:"sync_ms"`
	Busy   float64 `json:"busy_share"`
	Stolen float64 `json:"stolen_share"`
	Spells []Spell `json:"spells"` // the warm-up's too
}

// Spell is a time during which a machine held up whatever ran on it.
type Spell struct {
	Machine string   `json:"machine"`
	From    float64  `json:"from_s"`
	Until   float64  `json:"until_s"`
	Causes  []string `json:"causes"`
}

func (s Spell) String() string {
	return fmt.Sprintf("machine %s was the limit from %.0f to %.0f s: %s", s.Machine, s.From, s.Until, strings.Join(s.Causes, ", "))
}

func (r *Report) addMachines(run *record.Run) {
	m := &r.Machines
	waits := []Line{{Name: "a timer"}, {Name: "fresh memory"}, {Name: "a sync"}}
	shares := []Line{{Name: "busy"}, {Name: "stolen"}}
	for _, probe := range run.Probes {
		m.Probed, m.Spells = m.Probed+1, append(m.Spells, spells(probe, run.Workload.Duration)...)
		for _, seen := range probe.Readings {
			if seen.Until <= 0 || seen.From >= run.Workload.Duration {
				continue
			}
			m.Late, m.Touch, m.Sync = max(m.Late, millis(seen.Late)), max(m.Touch, millis(seen.Touch)), max(m.Sync, millis(seen.Sync))
			m.Busy, m.Stolen = max(m.Busy, seen.Busy), max(m.Stolen, seen.Stolen)
			second := int(min(max(0, (seen.From+seen.Until)/2), math.Ceil(run.Workload.Duration)-1))
			raise(waits, second, float64(millis(seen.Late)), float64(millis(seen.Touch)), float64(millis(seen.Sync)))
			raise(shares, second, 100*seen.Busy, 100*seen.Stolen)
		}
	}
	r.plot("probe", "The longest that any machine kept its probe waiting, by second", "ms", waits...)
	r.plot("processors", "The busiest machine's processors, by second", "%", shares...)
	slices.SortStableFunc(m.Spells, func(a, b Spell) int { return int(math.Round(b.Until-b.From) - math.Round(a.Until-a.From)) })
	for _, spell := range m.Spells[:min(len(m.Spells), spellsShown)] {
		r.Warnings = append(r.Warnings, spell.String())
	}
}

// raise makes each line at least as high as its value in one second.
func raise(lines []Line, second int, values ...float64) {
	for i, value := range values {
		points := lines[i].Points
		for len(points) <= second {
			points = append(points, Point{float64(len(points)) + 0.5, 0})
		}
		points[second].Value, lines[i].Points = max(points[second].Value, value), points
	}
}

// spells joins the bad readings that began before end, where they touch.
func spells(probe record.Probe, end float64) (all []Spell) {
	for _, seen := range probe.Readings {
		causes := causesIn(seen)
		// A wait is counted when it ends, and may have begun in an earlier reading.
		from := min(seen.From, seen.Until-max(seen.Touch, seen.Sync).Seconds())
		if len(causes) == 0 || from >= end {
			continue
		}
		for len(all) > 0 && all[len(all)-1].Until >= from {
			last := all[len(all)-1]
			all, from, causes = all[:len(all)-1], min(from, last.From), append(causes, last.Causes...)
		}
		slices.Sort(causes)
		all = append(all, Spell{probe.Machine, from, seen.Until, slices.Compact(causes)})
	}
	return all
}

func causesIn(seen record.Reading) (causes []string) {
	for cause, found := range map[string]bool{
		"an idle process stood still": seen.Late >= stalledFor,
		"fresh memory stalled":        seen.Touch >= stalledFor,
		"the disk stalled":            seen.Sync >= stalledFor,
		"no processor was free":       seen.Busy >= fullAbove,
	} {
		if found {
			causes = append(causes, cause)
		}
	}
	return causes
}

func (r *Report) machineFacts(t *table) {
	if m := r.Machines; m.Probed > 0 {
		t.row("machines\ta probe waited at most %v ms for a timer, %v for fresh memory, %v for a sync; processors at most %.0f%% busy, %.0f%% stolen",
			m.Late, m.Touch, m.Sync, 100*m.Busy, 100*m.Stolen)
	}
}
