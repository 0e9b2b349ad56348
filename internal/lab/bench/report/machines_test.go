package report

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

func TestAStalledMachineIsNamed(t *testing.T) {
	var r Report
	r.addMachines(&record.Run{Workload: &workload.Workload{Duration: 10}, Probes: []record.Probe{
		{Machine: "sound", Readings: []record.Reading{{From: 0, Until: 1, Late: time.Millisecond, Busy: 0.9}, {From: 10, Until: 11, Busy: 1}}},
		{Machine: "bad", Readings: []record.Reading{
			{From: -3, Until: -2, Busy: 0.99},
			{From: 2, Until: 4, Late: 1500 * time.Millisecond},
			{From: 4, Until: 5},
			{From: 5, Until: 6, Sync: 2500 * time.Millisecond},
		}},
	}})
	want := []string{
		"machine bad was the limit from 2 to 6 s: an idle process stood still, the disk stalled",
		"machine bad was the limit from -3 to -2 s: no processor was free",
	}
	if m := r.Machines; !slices.Equal(r.Warnings, want) || m.Late != 1500 || m.Sync != 2500 || m.Busy != 0.9 {
		t.Errorf("got %q and %+v", r.Warnings, m)
	}
}
