package record

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

func TestMergeTakesTheDataRegionsFromTheMachinesThatKnowThem(t *testing.T) {
	in := func(regions ...string) *Run { return &Run{Workload: &workload.Workload{DataRegions: regions}} }
	all, err := Merge(in(), in("a", "c", "d"), in(), in("a", "c", "d"))
	if err != nil || !slices.Equal(all.Workload.DataRegions, []string{"a", "c", "d"}) {
		t.Fatalf("merged as %+v: %v", all, err)
	}
	if _, err := Merge(in(), in("a", "c", "d"), in("a", "b", "c")); err == nil {
		t.Error("merged the records of clusters whose data is in different regions")
	}
}
