package bench

import (
	"math"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestRoomsArePlayedThroughAReplacement(t *testing.T) {
	const rooms = `rooms=[{"count": 2, "home": "a", "headsets": 2, "visitors": 1, "pose_hz": 5, "pose_bytes": 48, "ball_hz": 5}]`
	for name, settings := range map[string][]string{"beside other traffic": nil, "alone": {"clients=0", "objects=0", "ops_per_s=0", "hot=[]"}} {
		t.Run(name, func(t *testing.T) {
			set := append(settings, rooms, "local_rtt_ms=1", `events=[{"do": "replace", "at_s": 1, "notice_s": 60, "target": "region:a"}]`)
			w, opts := everyEvent(t, workload.Changes{Duration: 4 * time.Second, Set: set})
			run, err := Run(t.Context(), w, Theseus{Cluster: clustertest.New(t, opts)}, Options{Progress: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			r := mustPass(t, run)
			if len(r.Rooms) != 4 {
				t.Fatalf("want poses and the ball, for headsets and visitors: %+v", r.Rooms)
			}
			for _, room := range r.Rooms {
				if room.Seen == 0 || room.P50 <= 0 || math.IsInf(float64(room.P50), 1) {
					t.Errorf("the watchers saw too little: %+v", room)
				}
			}
		})
	}
}
