package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// Verdict says whether the run kept the promises. Slowness and honest errors don't fail it.
type Verdict struct {
	OK             bool     `json:"ok"`
	Violations     int      `json:"violations"`
	CheckedOps     int      `json:"checked_operations"`
	CheckedObjects int      `json:"checked_objects"`
	CheckedEvents  int64    `json:"checked_room_events,omitempty"`
	Sample         int      `json:"one_object_in"`
	ReadBack       int64    `json:"objects_read_back"`
	Problems       []string `json:"problems"`
}

// expirySlack allows for the difference between servers' clocks.
const expirySlack = 50 * time.Millisecond

func judge(run *record.Run) Verdict {
	result := history.Check(run.History(), history.Options{UnknownStart: true, ExpirySlack: expirySlack})
	v := Verdict{Violations: len(result.Violations), CheckedOps: result.Ops, CheckedObjects: result.Objects, Sample: run.Sample}
	if err := result.Err(); err != nil {
		v.problem("%v", err)
	}
	var loaded, readBack, played []workload.Part
	for _, rooms := range run.Rooms {
		if played = append(played, rooms.Part); rooms.Violations > 0 {
			v.Violations += int(rooms.Violations)
			v.problem("the rooms of part %v had %d violations, such as that %s", rooms.Part, rooms.Violations, rooms.Violation)
		}
		for _, view := range rooms.Views {
			v.CheckedEvents += view.Seen
		}
	}
	for room, err := range record.CompareLogs(run.Rooms) {
		v.Violations++
		v.problem("the log of room %d showed %v", room, err)
	}
	for _, load := range run.Loads {
		loaded = append(loaded, load.Part)
		for kind, n := range load.Wrong {
			v.problem("%d reads in part %v found the %s, such as %s", n, load.Part, kind, load.Examples[kind])
		}
		if slices.ContainsFunc(load.Sleeps, func(s record.Sleep) bool { return s.Stuck }) {
			v.problem("a client in part %v never read anything after waking", load.Part)
		}
	}
	if slices.ContainsFunc(run.Arrivals, func(s record.Sleep) bool { return s.Stuck || s.Wrong }) {
		v.problem("a client never read anything after connecting, or found an object missing or corrupt")
	}
	for _, back := range run.ReadBacks {
		readBack = append(readBack, back.Part)
		v.ReadBack += back.Objects - back.Unread
		if back.Missing+back.Corrupt+back.Unread > 0 {
			v.problem("the read-back of part %v found %d objects missing and %d corrupt, and couldn't read %d; such as %s",
				back.Part, back.Missing, back.Corrupt, back.Unread, back.Example)
		}
	}
	if !run.Workload.OnlyRooms() {
		v.needAll(run.Workload, "load", loaded)
		v.needAll(run.Workload, "read-back", readBack)
	}
	if len(run.Workload.Rooms) > 0 {
		v.needAll(run.Workload, "rooms", played)
	}
	for _, host := range run.Hosts {
		v.Problems = append(v.Problems, host.Problems...)
	}
	v.OK = len(v.Problems) == 0
	return v
}

func (v *Verdict) problem(format string, args ...any) {
	v.Problems = append(v.Problems, fmt.Sprintf(format, args...))
}

// needAll keeps a merge that lacks a machine's file from passing for the whole run.
func (v *Verdict) needAll(w *workload.Workload, phase string, parts []workload.Part) {
	seen, of := map[workload.Part]int{}, map[string]int{}
	for _, part := range parts {
		seen[part]++
		of[part.Region] = max(of[part.Region], part.Of)
	}
	for _, region := range w.RegionNames() {
		for i, n := 0, max(of[region], 1); i < n; i++ {
			if part := (workload.Part{Region: region, Index: i, Of: n}); seen[part] != 1 {
				v.problem("there are %d records of the %s of part %v, not one", seen[part], phase, part)
			}
		}
	}
}
