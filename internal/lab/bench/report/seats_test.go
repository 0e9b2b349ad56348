package report

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

func TestOnlyAServerThatRanIsEvicted(t *testing.T) {
	w := &workload.Workload{Duration: 10, Events: []workload.Event{{Do: workload.Replace, At: 1}, {Do: workload.Reboot, At: 1, For: 1}}}
	shards := map[string][]int{ // in each second
		"steady":   {40, 50, 60, 60},
		"sick":     {40, 30, 2, 40},
		"replaced": {40, 20, 0, 0},
		"rebooted": {40, 0, 0, 5},
		"newcomer": {0, 0, 5, 40},
	}
	host := record.Host{
		Observations: make([]record.Observation, 4),
		Actions:      []record.Action{{Step: 0, Server: "replaced", At: 1, Until: 1.5}, {Step: 1, Server: "rebooted", At: 1, Until: 2}},
		Forgets:      []record.Forget{{Refusal: "not yet"}, {}, {}},
	}
	for name, held := range shards {
		host.Servers = append(host.Servers, record.Series{Name: name, ID: name})
		for at, n := range held {
			o := &host.Observations[at]
			o.At, o.Members = float64(at), append(o.Members, record.Member{ID: name, Up: true, Shards: n})
		}
	}
	var r Report
	r.addSeats(&record.Run{Workload: w, Hosts: []record.Host{host}})
	if !slices.Equal(r.Evicted, []string{"sick"}) || r.Forgets != 2 || r.RefusedForgets != 1 {
		t.Errorf("evicted %v, with %d forgets and %d refused", r.Evicted, r.Forgets, r.RefusedForgets)
	}
}
