// Package probe watches the machine beside a run, to tell a stalled machine from a slow program.
//
// The probe is a process of its own that does almost nothing. So no collector, lock or run queue
// of a server or a load generator can delay it, and whatever does delay it is the machine.
package probe

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// folderVariable makes any program that imports this package a probe.
const folderVariable = "THESEUS_BENCH_PROBE"

func init() {
	if folder, isProbe := os.LookupEnv(folderVariable); isProbe {
		go watch(folder, json.NewEncoder(os.Stdout))
		_, _ = io.Copy(io.Discard, os.Stdin) // which ends when the parent does
		os.Exit(0)
	}
}

// reading is what the probe's process prints, about once a second.
type reading struct {
	record.Reading
	Began, Ended time.Time
}

// Probe is a running probe.
type Probe struct {
	process  *exec.Cmd
	input    io.Closer
	readings chan []reading
}

// Start starts a probe. It times the disk of folder too, unless that is empty.
func Start(folder string) (*Probe, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &Probe{process: exec.Command(self), readings: make(chan []reading, 1)}
	p.process.Env, p.process.Stderr = append(os.Environ(), folderVariable+"="+folder, "GOMAXPROCS=4"), os.Stderr
	output, err1 := p.process.StdoutPipe()
	input, err2 := p.process.StdinPipe()
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	if err := p.process.Start(); err != nil {
		return nil, err
	}
	p.input = input
	go func() {
		var all []reading
		for in := json.NewDecoder(output); ; {
			var r reading
			if in.Decode(&r) != nil {
				p.readings <- all
				return
			}
			all = append(all, r)
		}
	}()
	return p, nil
}

// Stop ends the probe, and returns what it saw after the first of the times given, in seconds from the second.
func (p *Probe) Stop(since, zero time.Time) record.Probe {
	p.input.Close()
	var seen record.Probe
	seen.Machine, _ = os.Hostname() // only a label
	for _, r := range <-p.readings {
		if r.From, r.Until = r.Began.Sub(zero).Seconds(), r.Ended.Sub(zero).Seconds(); r.Ended.After(since) {
			seen.Readings = append(seen.Readings, r.Reading)
		}
	}
	_ = p.process.Wait() // an interruption ends the probe too
	return seen
}
