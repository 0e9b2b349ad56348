package bench

import (
	"math"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestRoomsArePlayedThroughAReplacement(t *testing.T) {
	const rooms = `rooms=[{"count": 2, "home": "a", "headsets": 2, "visitors": 1, "pose_hz": 5, "pose_bytes": 48, "ball_hz": 5, "trades_per_s": 3, "appends_per_s": 10}]`
	for name, settings := range map[string][]string{"beside other traffic": nil, "alone": {"clients=0", "objects=0", "ops_per_s=0", "hot=[]"}} {
		t.Run(name, func(t *testing.T) {
			set := append(settings, rooms, "local_rtt_ms=1", `events=[{"do": "replace", "at_s": 1, "notice_s": 60, "target": "region:a"}]`)
			w, opts := everyEvent(t, workload.Changes{Duration: 4 * time.Second, Set: set})
			run, err := Run(t.Context(), w, Theseus{Cluster: clustertest.New(t, opts), Spaces: w.Spaces()}, Options{Progress: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			r := mustPass(t, run)
			if len(r.Rooms) != 8 || len(r.Commits) < 4 {
				t.Fatalf("want four kinds, for headsets and visitors: %+v, %+v", r.Rooms, r.Commits)
			}
			for _, commits := range r.Commits {
				if commits.Complete == 0 || commits.Tries == 0 || commits.CommitP50 <= 0 {
					t.Errorf("too little was committed: %+v", commits)
				}
			}
			for _, room := range r.Rooms {
				if room.Seen == 0 || room.P50 <= 0 || math.IsInf(float64(room.P50), 1) {
					t.Errorf("the watchers saw too little: %+v", room)
				}
			}
		})
	}
}
