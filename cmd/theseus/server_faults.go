//go:build !production

package main

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/theseus-mem/theseus/internal/mesh/netem"
	"github.com/theseus-mem/theseus/internal/server"
	"github.com/theseus-mem/theseus/internal/store"
)

// faultFlags are the server's flags for tests. A production build has none of them.
type faultFlags struct {
	rtt      string
	jitterMS float64
	diskMBs  float64
}

func (s *faultFlags) register(f *pflag.FlagSet, cfg *server.Config) {
	// These four let one machine show distant regions, cheap disks and wrong clocks; there is no gain to measure. They are off by default
	// because they only do harm. Turn them on in tests and benchmarks. See journal/measuring.md and journal/clocks.md.
	f.StringVar(&s.rtt, "emulate-rtt", "", "for tests: round trips between regions in ms, such as a-b=40,b-c=80,a-c=120")
	f.Float64Var(&s.jitterMS, "emulate-jitter", 0, "for tests: random extra on each round trip, in ms")
	f.Float64Var(&s.diskMBs, "emulate-disk", 0, "for tests: syncs take at least as long as on a disk that writes this many MB a second")
	f.DurationVar(&cfg.ClockError, "emulate-clock-error", 0, "for tests: how far ahead this server's wall clock is, such as 5s or -5s")
	// This lets a short test meet tombstone GC, without waiting 12 s; no other gain was measured. It is off by default because a
	// write that is retried may need a tombstone that has gone. Turn it on only in tests. See journal/test-changes.md.
	f.BoolVar(&cfg.EagerGC, "eager-tombstone-gc", false, "for tests: drop tombstones without waiting out the retry window")
	// This lets a test cut, slow or kill the server over HTTP; there is no gain to measure. It is off by default
	// because a caller could stop the server. Turn it on only in tests. See TestEmulatedDelaysDoNotAllowFaults in journal/bugs/earlier.md.
	f.BoolVar(&cfg.AllowFaults, "allow-faults", false, "for tests: accept POST /debug/faults, /debug/die-at, /debug/lose-filled and /debug/slow-disk")
}

func (s *faultFlags) apply(cfg *server.Config) (err error) {
	if cfg.Emulate, err = netem.Parse(s.rtt, time.Duration(s.jitterMS*float64(time.Millisecond))); err != nil {
		return fmt.Errorf("--emulate-rtt: %w", err)
	}
	if s.diskMBs >= 1 {
		cfg.FS = store.SlowDisk(s.diskMBs * 1e6)
	} else if s.diskMBs != 0 {
		return fmt.Errorf("--emulate-disk is at least 1 MB a second, not %g", s.diskMBs)
	}
	return nil
}
