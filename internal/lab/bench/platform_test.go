package bench

import (
	"runtime"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// With three servers every shard has both, so nothing could be read back unless the run played the platform.
func TestADeathDuringARebootIsForgotten(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a witness, which only Linux has")
	}
	w, opts := everyEvent(t, workload.Changes{Duration: 6 * time.Second, Set: []string{"servers=3", `events=[
		{"do": "reboot", "at_s": 0, "for_s": 3, "orderly": true, "target": "region:a"},
		{"do": "replace", "at_s": 2, "target": "region:b"}]`}})
	run, err := Run(t.Context(), w, Theseus{Cluster: clustertest.New(t, opts)}, Options{Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if r := mustPass(t, run); r.Forgets == 0 {
		t.Error("the rebooted server waited for nobody, so it can't have lost its memory")
	}
}
