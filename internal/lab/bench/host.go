package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/fleet"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// HostOptions describe one machine's share of the servers.
type HostOptions struct {
	Servers  cluster.Options // Dir is needed
	Slot     workload.Part
	Join     []string
	Start    time.Time // of the warm-up; zero only brings the servers up
	Progress io.Writer
}

// hostState is what one Host call leaves in the folder for the next. Preloading
// is slow, so the servers stay up between runs, and keep their data.
type hostState struct {
	Slot    workload.Part
	Layout  workload.Layout
	Servers map[int]keptServer // by seat
}

type keptServer struct {
	Name, Zone string
	Ports      cluster.Ports
}

func statePath(dir string) string { return filepath.Join(dir, "host.json") }

// Host brings up a slot's servers, or finds them again, and does the slot's
// share of the workload's events. It leaves the servers running, for StopHost to end.
func Host(ctx context.Context, w *workload.Workload, opts HostOptions) (_ *record.Run, err error) {
	state, err := readState(w, opts)
	if err != nil {
		return nil, err
	}
	opts.Servers.Detach, opts.Servers.Label = true, fmt.Sprintf("%d.", opts.Slot.Index)
	processes, err := cluster.New(opts.Servers)
	if err != nil {
		return nil, err
	}
	running := map[int]fleet.Server{}
	for seat, kept := range state.Servers {
		s, err := processes.Adopt(ctx, kept.Name, cluster.Spec{Region: opts.Slot.Region, Zone: kept.Zone, Ports: kept.Ports, Join: opts.Join})
		if err != nil {
			return nil, err
		}
		running[seat] = server{s}
	}
	log := &logger{out: opts.Progress}
	system := Theseus{Cluster: processes, Join: opts.Join}
	servers := &fleet.Fleet{Workload: w, Slot: opts.Slot, Log: log.printf, Launch: system.Launch, Forgetter: system}
	servers.Seat(state.Layout, running)
	defer func() { err = errors.Join(err, keepSeated(processes, servers)) }()
	if err := servers.Fill(ctx); err != nil {
		return nil, err
	}
	log.printf("slot %v has %d servers %v", opts.Slot, len(processes.Addresses()), processes.Addresses())
	if opts.Start.IsZero() {
		return nil, nil
	}
	timeline := log.follow(w, opts.Start)
	if late := timeline.Now(); late > 0 {
		return nil, fmt.Errorf("the servers were ready %.1f s after the end of the warm-up: choose a later start", late)
	}
	run := &record.Run{Workload: w, Start: opts.Start, System: systemName, Hosts: []record.Host{servers.Run(ctx, timeline)}}
	return run, context.Cause(ctx)
}

func readState(w *workload.Workload, opts HostOptions) (hostState, error) {
	state := hostState{Slot: opts.Slot}
	text, err := os.ReadFile(statePath(opts.Servers.Dir))
	if errors.Is(err, fs.ErrNotExist) {
		state.Layout = w.FirstLayout(opts.Slot.Of)
		return state, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &state)
	}
	if err == nil && state.Slot != opts.Slot {
		err = fmt.Errorf("%s belongs to slot %v: give that, or end it with theseus bench stop", opts.Servers.Dir, state.Slot)
	}
	return state, err
}

// keepSeated saves the seating, and removes any server that an interruption left half gone.
func keepSeated(processes *cluster.Cluster, servers *fleet.Fleet) error {
	layout, running := servers.Seating()
	state := hostState{Slot: servers.Slot, Layout: layout, Servers: map[int]keptServer{}}
	var errs []error
	unseated := processes.Servers()
	for seat, s := range running {
		s := s.(server).Server
		state.Servers[seat] = keptServer{s.Name, s.Zone, s.Ports()}
		unseated = slices.DeleteFunc(unseated, func(other *cluster.Server) bool { return other == s })
	}
	for _, s := range unseated {
		errs = append(errs, s.Remove())
	}
	text, err := json.Marshal(state)
	return errors.Join(append(errs, err, processes.EmptyBin(), os.WriteFile(statePath(processes.Dir()), text, 0o644))...)
}

// StopHost kills the servers that Host left in a folder. Unless their disks are
// kept, for the next Host to start them on, it wipes them. Logs stay.
func StopHost(dir string, keepDisks bool) error {
	if _, err := os.Stat(dir); err != nil {
		return err
	}
	processes, err := cluster.New(cluster.Options{Dir: dir})
	if err != nil {
		return err
	}
	left, err := processes.Leftovers()
	for _, s := range left {
		s.Kill()
		if !keepDisks {
			err = errors.Join(err, s.Remove())
		}
	}
	if !keepDisks {
		err = errors.Join(err, os.RemoveAll(statePath(dir)))
	}
	return err
}
