// Package fleet carries out a workload's events on one machine's servers, and records
// how the servers fare.
//
// A run on several machines has no coordinator. Each machine is a slot, and each
// planned place for a server is a seat. Every slot derives the same plan from the
// workload's seed, and acts only on its own seats.
package fleet

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Launch starts an empty server that joins the cluster.
type Launch func(ctx context.Context, site workload.Site) (Server, error)

// Server is one server of the system under test. A system that can't do
// something returns errors.ErrUnsupported.
type Server interface {
	Name() string
	ID() string      // as in observations and holders
	Address() string // as load.Conn's Server gives it

	Terminate(notice time.Duration) cluster.Exit
	Unplug() error // it answers nothing, and resets no connection, until Remove
	Remove() error // kills and wipes
	Snapshot() error
	Restart(ctx context.Context, disk string) error // after Terminate, with one of workload's disks
	// PowerOff is Terminate, but the machine's memory is lost too. If it is orderly, the server is told first.
	PowerOff(ctx context.Context, orderly bool) error
	Pause()
	Resume()
	Slow(ctx context.Context, delay time.Duration) error
	SlowDisk(ctx context.Context, delay time.Duration) error // added to each sync; zero heals
	Isolate(ctx context.Context, with *workload.Site) error  // it still reaches the servers of that site, if one is given
	Heal(ctx context.Context) error
	Crash() error // not nil if it has failed by itself

	Sample(ctx context.Context) (record.Sample, error)
	Observe(ctx context.Context) (record.Observation, error)
	// Holders asks this server who holds an object, and how often that has changed.
	Holders(ctx context.Context, name string) ([]record.Member, uint64, error)
}

// Fleet is the servers of one slot, or of all.
type Fleet struct {
	Workload  *workload.Workload
	Slot      workload.Part // no region for all
	Launch    Launch
	Forgetter Forgetter // nil if the system needs none
	Log       func(format string, args ...any)

	mu        sync.Mutex
	layout    workload.Layout
	members   []*member // those not yet wiped
	everyone  []*member
	unplugged []*member // to be removed when the run is over
	destroyed []string  // the ids of the servers that are dead and wiped
	diedAt    float64   // of the latest death, or zero
	host      record.Host
	timeline  workload.Timeline
}

// member is guarded by the fleet's lock.
type member struct {
	Server
	seat    int
	site    workload.Site
	busy    bool // a step is at work on it
	leaving bool
	series  record.Series

	sampling atomic.Bool
}

// Seat tells the fleet where everyone's servers are, and hands it those of its
// own that are running, by seat.
func (f *Fleet) Seat(layout workload.Layout, running map[int]Server) {
	f.layout = layout
	for _, seat := range layout.Seats {
		if server := running[seat.ID]; server != nil {
			f.admit(server, seat, false)
		}
	}
}

// Fill starts a server in each of the fleet's empty seats.
func (f *Fleet) Fill(ctx context.Context) error {
	layout, running := f.Seating()
	for _, seat := range layout.Seats {
		if f.owns(seat) && running[seat.ID] == nil {
			server, err := f.Launch(ctx, seat.Site)
			if err != nil {
				return err
			}
			f.admit(server, seat, false)
		}
	}
	return nil
}

// Seating is what a later fleet needs for Seat.
func (f *Fleet) Seating() (workload.Layout, map[int]Server) {
	f.mu.Lock()
	defer f.mu.Unlock()
	running := map[int]Server{}
	for _, m := range f.members {
		if !m.leaving {
			running[m.seat] = m.Server
		}
	}
	return f.layout, running
}

func (f *Fleet) ownsAll() bool { return f.Slot.Region == "" }

func (f *Fleet) owns(seat workload.Seat) bool {
	return f.ownsAll() || seat.Region == f.Slot.Region && seat.Slot == f.Slot.Index
}

func (f *Fleet) admit(server Server, seat workload.Seat, newcomer bool) {
	m := &member{Server: server, seat: seat.ID, site: seat.Site}
	m.series = record.Series{Name: server.Name(), ID: server.ID(), Region: seat.Region, Newcomer: newcomer}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.members, f.everyone = append(f.members, m), append(f.everyone, m)
}

func (f *Fleet) where(keep func(*member) bool) []*member {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return !keep(m) })
}

func anyone(*member) bool { return true }

func idle(m *member) bool { return !m.busy }

// Run carries out the fleet's share of the plan. It returns when the last step
// is over and the cluster has settled, or has had fair time to.
func (f *Fleet) Run(ctx context.Context, timeline workload.Timeline) record.Host {
	f.timeline = timeline
	originals := f.where(anyone)
	watching, stopWatching := context.WithCancel(ctx)
	var watchers, steps sync.WaitGroup
	f.watch(watching, &watchers)
	for _, step := range f.Workload.Plan(f.layout) {
		steps.Go(func() { f.perform(ctx, step) })
	}
	timeline.Wait(ctx, f.Workload.Duration)
	steps.Wait()
	f.awaitSettled(ctx)
	stopWatching()
	watchers.Wait()
	for _, m := range f.unplugged {
		if err := m.Remove(); err != nil {
			f.problem("removing %s: %v", m.Name(), err)
		}
	}

	f.host.Originals = len(originals)
	for _, m := range f.members {
		f.noteCrash(m)
		if slices.Contains(originals, m) {
			f.host.Survivors++
		}
	}
	for _, m := range f.everyone {
		f.host.Servers = append(f.host.Servers, m.series)
	}
	return f.host
}

func (f *Fleet) noteCrash(m *member) {
	if err := m.Crash(); err != nil {
		f.problem("%v", err)
	}
}

func (f *Fleet) problem(format string, args ...any) {
	f.Log(format, args...)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.host.Problems = append(f.host.Problems, fmt.Sprintf(format, args...))
}
