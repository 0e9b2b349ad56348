package turns

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

var (
	seeds  = flag.Uint64("seeds", 600, "how many seeds TestSeeds runs, or a third of that with -short")
	replay = flag.Uint64("replay", 0, "have TestSeeds print the trace of this seed, and run no other")
)

// wantedMarks are the things without which passing would prove little.
var wantedMarks = []string{
	"get ok", "get not_found", "unchanged", "a read is shared", "commit ok", "snapshot ok", "put ok", "put unknown", "delete ok", "add ok", "swap ok", "swap conflict", "create ok", "create conflict",
	"a helper loads values", "another core answers", "a value is not in the page cache",
	"a crash loses a commit", "power cut", "stop", "drained and wiped", string(reconfig.Installed), string(reconfig.StandingIn),
}

func TestSeeds(t *testing.T) {
	if *replay != 0 {
		if err := Run(*replay, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	last := *seeds
	if testing.Short() {
		last /= 3
	}
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	marks := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := next.Add(1); seed <= last && !t.Failed(); seed = next.Add(1) {
				o := Run(seed, nil)
				if o.Err != nil {
					t.Errorf("seed %d %v\n\tgo test ./internal/lab/sim/turns -run Seeds -replay %d", seed, o.Err, seed)
				}
				mu.Lock()
				for mark, count := range o.Marks {
					marks[mark] += count
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	if t.Failed() {
		return
	}
	t.Log(marks)
	for _, mark := range wantedMarks {
		if marks[mark] == 0 {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		var first, second bytes.Buffer
		traced := Run(seed, &first)
		if Run(seed, &second); !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("seed %d gives two different traces", seed)
		}
		if quiet := Run(seed, nil); quiet.Events != traced.Events || !maps.Equal(quiet.Marks, traced.Marks) {
			t.Fatalf("tracing changes the course of seed %d", seed)
		}
	}
}
