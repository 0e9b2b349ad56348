package cluster

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Usage is what the kernel has counted for a process. It is zero without Linux's /proc.
type Usage struct {
	// SystemCalls counts from the first call of Usage. It stays zero unless we may trace the kernel.
	SystemCalls     float64
	ContextSwitches float64 // of the threads that are still alive
	CoreWait        float64 // seconds for which those were ready, and had no core
	KernelCPU       float64 // seconds
	Memory          float64 // resident bytes, without mapped files
}

// Usage needs nothing of the program, so it works for any build.
func (p *Process) Usage() (u Usage) {
	threads := p.threads()
	for _, thread := range threads {
		status, err := os.ReadFile(thread + "/status")
		if err != nil {
			continue // it has ended
		}
		field := func(name string) (n float64) {
			_, rest, _ := strings.Cut(string(status), "\n"+name+":")
			_, _ = fmt.Sscan(rest, &n)
			return n
		}
		u.ContextSwitches += field("voluntary_ctxt_switches") + field("nonvoluntary_ctxt_switches")
		if times, err := os.ReadFile(thread + "/schedstat"); err == nil {
			var ran, waited float64 // ns
			_, _ = fmt.Sscan(string(times), &ran, &waited)
			u.CoreWait += waited / 1e9
		}
		u.Memory = 1024 * (field("RssAnon") + field("RssShmem"))
	}
	if process, err := procfs.NewProc(p.Pid()); err == nil {
		stat, _ := process.Stat()
		u.KernelCPU = procfs.ProcStat{STime: stat.STime}.CPUTime()
	}
	p.tracing.Do(func() {
		for _, thread := range threads {
			id, _ := strconv.Atoi(filepath.Base(thread))
			if counter, err := countSystemCalls(id); err == nil {
				p.counters = append(p.counters, counter)
			}
		}
	})
	for _, counter := range p.counters {
		var count uint64
		if binary.Read(counter, binary.NativeEndian, &count) == nil {
			u.SystemCalls += float64(count)
		}
	}
	return u
}

// threads lists the folders of the process's threads. Only Linux has any.
func (p *Process) threads() []string {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", p.Pid())) // the pattern is well formed
	return threads
}

// awake reports whether the process has threads, of which none has stopped.
func (p *Process) awake() bool {
	threads := p.threads()
	for _, thread := range threads {
		if status, _ := os.ReadFile(thread + "/status"); strings.Contains(strings.ToLower(string(status)), "\nstate:\tt") {
			return false
		}
	}
	return len(threads) > 0
}
