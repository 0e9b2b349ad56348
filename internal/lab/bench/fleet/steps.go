package fleet

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A throttled server runs in every other time slice, as on a host that is oversold.
// With a share, it runs for that much of each period, as under a container's quota.
const timeSlice, quotaPeriod = 5 * time.Millisecond, 100 * time.Millisecond

// perform waits for a step's time, and does this fleet's share of it.
func (f *Fleet) perform(ctx context.Context, step workload.Step) {
	begin := step.At
	if step.Disk == workload.DiskOld {
		begin -= workload.SnapshotLead
	}
	if !f.timeline.Wait(ctx, begin) {
		return
	}
	f.mu.Lock()
	f.layout.Apply(step)
	f.mu.Unlock()

	var wg sync.WaitGroup
	defer wg.Wait()
	switch {
	case step.Target == workload.HotReplica:
		for _, m := range f.claimHot(ctx, step) {
			wg.Go(func() { f.strike(ctx, step, m, f.seatOf(m)) })
		}
	case step.Do == workload.Isolate && step.Count == workload.All:
		claimed, borrowed := f.claimSite(step.Site)
		for _, m := range claimed {
			wg.Go(func() { f.strike(ctx, step, m, nil) })
		}
		for _, m := range borrowed {
			// It may exit, or be frozen, at any moment, so failing to reach it is no problem.
			wg.Go(func() { _ = f.disturb(ctx, step, m) })
		}
	case step.Do == workload.Add:
		for _, seat := range step.Newcomers {
			wg.Go(func() { f.add(ctx, step, seat) })
		}
	default:
		for i := range step.Victims {
			wg.Go(func() { f.strikeSeat(ctx, step, i) })
		}
	}
}

func (f *Fleet) seatOf(m *member) *workload.Seat {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &workload.Seat{ID: m.seat, Site: m.site, Slot: f.Slot.Index}
}

// strikeSeat handles one planned victim and its newcomer, either of which may be another slot's.
func (f *Fleet) strikeSeat(ctx context.Context, step workload.Step, i int) {
	var newcomer *workload.Seat
	if step.Do == workload.Replace && f.owns(step.Newcomers[i]) {
		newcomer = &step.Newcomers[i]
	}
	if f.owns(step.Victims[i]) {
		if m := f.claim(ctx, step, step.Victims[i]); m != nil {
			f.strike(ctx, step, m, newcomer)
		}
	} else if newcomer != nil {
		f.boot(ctx, step, *newcomer)
	}
}

// strike does the step to a claimed server. A replacement is started if there is a seat for it.
func (f *Fleet) strike(ctx context.Context, step workload.Step, m *member, newcomer *workload.Seat) {
	f.noteCrash(m)
	action := record.Action{Step: step.Number, Server: m.Name(), ID: m.ID(), Address: m.Address(), At: f.timeline.Now()}
	var err error
	switch step.Do {
	case workload.Replace:
		err = f.replace(ctx, step, m, newcomer, &action)
	case workload.Remove:
		err = f.retire(ctx, step, m, &action)
	case workload.Restart, workload.Reboot:
		err = f.restart(ctx, step, m, &action)
		f.release(m)
	default:
		err = f.disturb(ctx, step, m)
		action.Until = f.timeline.Now()
		f.release(m)
	}
	if err != nil && ctx.Err() == nil {
		f.problem("%s of %s at %g s: %v", step, m.Name(), step.At, err)
	}
	f.note(action)
}

func (f *Fleet) note(action record.Action) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.host.Actions = append(f.host.Actions, action)
}

func (f *Fleet) add(ctx context.Context, step workload.Step, seat workload.Seat) {
	if f.owns(seat) {
		f.note(record.Action{Step: step.Number, At: step.At, Newcomer: f.boot(ctx, step, seat), Until: f.timeline.Now()})
	}
}

func (f *Fleet) boot(ctx context.Context, step workload.Step, seat workload.Seat) (name string) {
	if !f.timeline.Wait(ctx, step.At+step.Boot) {
		return ""
	}
	server, err := f.Launch(ctx, seat.Site)
	if err != nil {
		if ctx.Err() == nil {
			f.problem("starting a server at %g s: %v", step.At, err)
		}
		return ""
	}
	f.admit(server, seat, true)
	f.Log("%s joins with an empty disk", server.Name())
	return server.Name()
}

func (f *Fleet) replace(ctx context.Context, step workload.Step, m *member, newcomer *workload.Seat, action *record.Action) error {
	f.markLeaving(m)
	var booting sync.WaitGroup
	defer booting.Wait()
	if newcomer != nil {
		booting.Go(func() { action.Newcomer = f.boot(ctx, step, *newcomer) })
	}
	if step.Boot == 0 && step.Notice > 0 {
		booting.Wait() // the new server joins, and then the old one gets its notice
	}
	if step.Silent {
		return f.unplug(m, action)
	}
	return f.retire(ctx, step, m, action)
}

// unplug is a silent death. The server stays silent for the rest of the run.
func (f *Fleet) unplug(m *member, action *record.Action) error {
	action.At = f.timeline.Now()
	action.Until, action.Killed = action.At, true
	f.mu.Lock()
	f.members = slices.DeleteFunc(f.members, func(other *member) bool { return other == m })
	f.unplugged, f.diedAt = append(f.unplugged, m), action.At
	f.mu.Unlock()
	f.Log("%s is unplugged: it answers nothing, and resets no connection", m.Name())
	defer f.noteDestroyed(action.ID)
	return m.Unplug()
}

func (f *Fleet) markLeaving(m *member) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m.leaving = true
}

func (f *Fleet) retire(ctx context.Context, step workload.Step, m *member, action *record.Action) error {
	f.markLeaving(m)
	if step.Notice > 0 {
		f.Log("%s is given %g s of notice", m.Name(), step.Notice)
	}
	action.At = f.timeline.Now()
	exits := make(chan cluster.Exit, 1)
	go func() { exits <- m.Terminate(workload.Seconds(step.Notice)) }()
	var exit cluster.Exit
	select {
	case exit = <-exits:
	case <-ctx.Done():
		return ctx.Err() // whoever closes the cluster ends the wait
	}
	action.Until, action.ExitCode, action.Killed = f.timeline.Now(), exit.Code, exit.Killed
	if exit.Killed {
		f.mu.Lock()
		f.diedAt = action.Until
		f.mu.Unlock()
	}
	switch {
	case step.Notice == 0:
		f.Log("%s is killed with no warning; its disk is wiped", m.Name())
	case exit.Killed:
		f.Log("%s ran out of notice and is killed; its disk is wiped", m.Name())
	case exit.Code != 0:
		f.problem("%s exited with status %d while draining", m.Name(), exit.Code)
	default:
		f.Log("%s handed everything over in %.1f s; its disk is wiped", m.Name(), exit.Took.Seconds())
	}
	f.mu.Lock()
	f.members = slices.DeleteFunc(f.members, func(other *member) bool { return other == m })
	f.mu.Unlock()
	defer f.noteDestroyed(action.ID)
	return m.Remove()
}

func (f *Fleet) restart(ctx context.Context, step workload.Step, m *member, action *record.Action) error {
	if step.Disk == workload.DiskOld {
		f.Log("%s is frozen for a moment while its disk is copied", m.Name())
		if err := m.Snapshot(); err != nil {
			return err
		}
		f.timeline.Wait(ctx, step.At)
	}
	f.Log("%s: %s, down for %g s", m.Name(), step, step.For)
	action.At = f.timeline.Now()
	var err error
	if step.Do == workload.Reboot {
		err = m.PowerOff(ctx, step.Orderly)
	} else {
		m.Terminate(0)
	}
	f.hold(ctx, step)
	err = errors.Join(err, m.Restart(ctx, step.Disk))
	action.Until = f.timeline.Now()
	return err
}

// disturb does a fault that ends with the same process still running.
func (f *Fleet) disturb(ctx context.Context, step workload.Step, m *member) (err error) {
	f.Log("%s: %s for %g s", m.Name(), step, step.For)
	switch step.Do {
	case workload.Pause:
		m.Pause()
		f.hold(ctx, step)
		m.Resume()
		return nil
	case workload.Throttle:
		f.throttle(ctx, step, m)
		return nil
	case workload.SlowDisk:
		if err := m.SlowDisk(ctx, workload.Seconds(step.Delay/1000)); err != nil {
			return err
		}
		f.hold(ctx, step)
		return m.SlowDisk(ctx, 0)
	case workload.Slow:
		err = m.Slow(ctx, workload.Seconds(step.Delay/1000))
	case workload.Isolate:
		var with *workload.Site
		if step.Count == workload.All {
			with = &step.Site
		}
		err = m.Isolate(ctx, with)
	}
	if err != nil {
		return err
	}
	f.hold(ctx, step)
	return m.Heal(ctx)
}

func (f *Fleet) throttle(ctx context.Context, step workload.Step, m *member) {
	running, frozen := timeSlice, timeSlice
	if step.CPUShare > 0 {
		running = time.Duration(step.CPUShare * float64(quotaPeriod))
		frozen = quotaPeriod - running
	}
	for end := min(f.timeline.Now()+step.For, f.Workload.Duration); f.timeline.Now() < end && ctx.Err() == nil; time.Sleep(running) {
		m.Pause()
		time.Sleep(frozen)
		m.Resume()
	}
}

// hold waits out a fault. The end of the run cuts it short.
func (f *Fleet) hold(ctx context.Context, step workload.Step) {
	f.timeline.Wait(ctx, min(f.timeline.Now()+step.For, f.Workload.Duration))
}
