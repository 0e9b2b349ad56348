package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/report"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestPlacesAreAtHomeWhileAZoneIsReplaced(t *testing.T) {
	w, opts := everyEvent(t, workload.Changes{Duration: 4 * time.Second, Set: []string{
		"zones=2", `places={"count": 9, "stay_share": 0.9, "home": {"survive": "zone", "visitor_share": 0.3}}`,
		`rooms=[{"count": 1, "home": "a", "survive": "zone", "headsets": 2, "pose_hz": 5, "pose_bytes": 48}]`,
		`events=[{"do": "replace", "at_s": 1, "notice_s": 60, "target": "zone:a", "count": "all"}]`,
	}})
	system := Theseus{Cluster: clustertest.New(t, opts), Spaces: w.Spaces()}
	run, err := Run(t.Context(), w, system, Options{Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	r := mustPass(t, run)
	for _, class := range []string{"home read", "home write", "visitor read", "visitor write", "spread read"} {
		if !slices.ContainsFunc(r.Latencies, func(l report.Latency) bool { return l.Class == class && l.Ops > l.Failed }) {
			t.Errorf("no %s succeeded", class)
		}
	}
	if r.Cost.AcrossZones <= 0 || r.Cost.AcrossZones > r.Cost.InRegion {
		t.Errorf("%v of the %v bytes in regions crossed zones", r.Cost.AcrossZones, r.Cost.InRegion)
	}

	db, err := system.Cluster.Servers()[0].Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for place, home := range w.Homes() {
		for _, s := range w.Spaces() {
			if _, err := db.Space(s.Name()).Get(t.Context(), w.ObjectName(place)); (err == nil) != (s.Home == home) {
				t.Errorf("place %d is at home in %s, and reading it in %s gave %v", place, home, s.Name(), err)
			}
		}
	}
}
