package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// wallHistory is what happens to the machines' wall clocks in a seed that runs the cluster clock.
// Each keeps within the conditions of the promise that nothing expires early.
type wallHistory int

const (
	noClusterClock wallHistory = iota
	wrongMinority              // one server's has any error at any moment, and its timer leaps
	slowMajority               // any clock goes slow while its server has the time, and is right after a restart or a pause
	setRight                   // every clock is ahead at first, and each is set right at any moment
	leadAndSlow                // that is over before the storm, which is then as in slowMajority
	wallHistories
)

// wallClocks is the world's part in that.
type wallClocks struct {
	wrongOne  quorum.ServerID // in wrongMinority; minority_test.go has larger minorities
	firstLead time.Duration
	slowBy    time.Duration
	leases    []lease
}

// drawWallClocks changes the mix, so that many objects have a time to live, and it outlasts a fault.
func (w *world) drawWallClocks() {
	w.mix.Walls, w.mix.Skew = wallHistory(1+w.IntN(int(wallHistories)-1)), clock.Tolerance
	if w.disastrous && w.mix.Walls == wrongMinority { // a recovery may leave that server as the only member
		w.mix.Walls = slowMajority
	}
	w.wrongOne = quorum.ServerID(1 + w.IntN(w.mix.Servers))
	w.mix.Storm, w.mix.TTL = 20*time.Second, 30*time.Second
	w.mix.FaultGap, w.mix.Think = max(w.mix.FaultGap, 500*ms), 4*w.mix.Think+100*ms
	w.weights[putWithTTL], w.weights[writeCounter] = 3, 3
	if w.slowBy = oneOf(w.dice, 20*time.Second, 10*time.Minute); w.mix.Walls >= setRight {
		w.firstLead = time.Hour
	}
}

// settleClocks comes between the bootstrap and the storm.
func (w *world) settleClocks() {
	w.awaitTime()
	w.runFor(3 * time.Second) // in which all save the time
	if w.mix.Walls == leadAndSlow {
		w.setWallsRight()
		w.awaitTime()
		w.runFor(3 * time.Second)
	}
}

func (w *world) startClockFaults() {
	w.repeat(oneOf(w.dice, 300*ms, time.Second), w.stepWallClock)
	w.repeat(oneOf(w.dice, 3*time.Second, 10*time.Second), w.stopClocks)
}

func (w *world) stepWallClock(p *process) {
	m := oneOf(w.dice, w.machines...)
	switch w.mix.Walls {
	case wrongMinority:
		if m.id != w.wrongOne {
			return
		}
		if m.wallError = oneOf(w.dice, 0, 30*time.Second, time.Hour, -time.Hour); m.proc != nil && w.chance(200) {
			m.proc.keeper.zero -= time.Hour
			w.mark("timer leapt")
		}
	case setRight:
		if w.chance(700) {
			return
		}
		m.wallError = 0
	default:
		if p.paused() || !p.TimeConfirmed() {
			return
		}
		m, p.wallError = p.machine, -w.slowBy
	}
	w.logf(m, "has a wall clock that is out by %v", m.wallError)
	w.mark("wall clock stepped")
}

// stopClocks suspends, freezes or restarts several machines at once, for long enough that their clocks notice.
func (w *world) stopClocks(first *process) {
	kind, share, d := w.IntN(4), oneOf[perMille](w.dice, 0, 700, 1000), 1100*ms+w.upTo(longest)
	for _, p := range w.running() {
		switch {
		case p != first && !w.chance(share) || p.paused():
		case kind == 0:
			p.suspend(d)
		case kind == 1:
			p.pause(d)
		default:
			w.crash(p.machine, d+w.spell(longest))
		}
	}
}

// suspend is a pause in which the timer stands still.
func (p *process) suspend(d time.Duration) {
	w, began := p.w, p.w.now
	w.logf(p.machine, "is suspended")
	w.mark("suspended")
	p.pause(d)
	p.run(func() { p.keeper.zero += w.now - began }) // the first thing when it wakes
}

// bootWallClock is for a machine that starts or wakes. If most were still slow then, nothing could tell the time.
func (w *world) bootWallClock(m *machine) {
	if m.wallError < 0 && w.mix.Walls != wrongMinority {
		m.wallError = 0
		w.mark("slow clock set right in an outage")
	}
}

func (w *world) setWallsRight() {
	w.firstLead = 0
	for _, m := range w.machines {
		m.wallError = 0
	}
}

// awaitTime requires every server to have the time. They may need an operator's word only if a member is missing, or the wall clocks have passed their time.
// One wrong clock is no reason for that, unless machines were suspended too.
// With a lead, they may need the runbook's other remedy: a restart of the few whose time the rest can't bear out.
func (w *world) awaitTime() {
	unconfirmed := func(p *process) bool { return p.node.Status().Ready() && !p.TimeConfirmed() }
	unset := func(p *process) bool { return unconfirmed(p) && !p.keeper.Set }
	patientUntil := w.now + 20*time.Second
	w.await(time.Minute, func() string {
		procs := w.running()
		i := slices.IndexFunc(procs, unconfirmed)
		if i < 0 {
			return ""
		}
		if waits := slices.IndexFunc(procs, unset); waits >= 0 { // one that has a time which the others deny takes no word
			i = waits
		}
		missing := func(id quorum.ServerID) bool { return w.listener(id) == nil }
		switch p := procs[i]; {
		case w.now < patientUntil:
		case slices.ContainsFunc(p.keeper.Members(), missing), p.keeper.Status() == clock.WallsStepped && (w.mix.Walls != wrongMinority || w.marks["suspended"] > 0):
			patientUntil = w.now + 5*time.Second
			w.logf(p.machine, "has an operator's word: %v", p.keeper.Confirm(w.epoch+w.now, p.timer()))
			w.mark("operator confirmed the time")
		case w.mix.Walls >= setRight && p.keeper.Status() == clock.WallsDisagree:
			patientUntil = never
			for _, q := range slices.DeleteFunc(slices.Clone(procs), unset) {
				w.crash(q.machine, 0)
				w.mark("restarted for a time that was refused")
			}
		}
		return fmt.Sprintf("the time of %v is not confirmed (%d)", procs[i], procs[i].keeper.Status())
	})
}
