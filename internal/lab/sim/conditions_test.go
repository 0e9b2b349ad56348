package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

var raiseSeeds = flag.Uint64("raises", 100, "how many seeds TestRaisedFloorsInAStorm runs")

// raiseFloors is one step of a restore.
func (w *world) raiseFloors(p *process, floor uint64) {
	for _, o := range w.counters {
		o.restored = true
	}
	for shard := range quorum.Shard(p.node.Status().Shards()) {
		for _, id := range p.node.Status().View(shard).Members() {
			p.node.DoAt(id, shard, node.Request{Op: node.RaiseFloor, Known: register.Tag{Time: floor}, Timeout: time.Second}, func(node.Reply) {})
		}
	}
}

// A restore can't create a name above its floor while the name has a tombstone under it.
func TestFailingConditionsDoNotKeepATombstone(t *testing.T) {
	failing := node.Request{Op: node.Update, Update: &update.Update{Action: update.Delete, Condition: update.IfPresent}}
	for what, req := range map[string]node.Request{"updates": failing, "reads": {Op: node.Read}} {
		for _, gap := range []time.Duration{20 * ms, 500 * ms, 5 * time.Second} {
			t.Run(fmt.Sprint(what, " every ", gap), func(t *testing.T) { play(t, func(s scene) { s.restoreBeside(req, gap) }) })
		}
	}
}

// With no restore, a tombstone goes once the conditions that kept it have stopped.
func TestATombstoneGoesOnceConditionsStopFailing(t *testing.T) {
	play(t, func(s scene) {
		const name = "mass/0"
		p := s.listener(1)
		try := func(u update.Update) {
			p.run(func() {
				p.do(node.Request{Op: node.Update, Name: name, Update: &u, Timeout: time.Second}, func(node.Reply) {})
			})
			s.runFor(500 * ms)
		}
		buried := func() bool { return p.disk.others[name].Value.Deleted }
		try(update.Update{Action: update.Add})
		try(update.Update{Action: update.Delete})
		s.require(buried(), "there is no tombstone")
		for range 240 {
			try(update.Update{Action: update.Delete, Condition: update.IfPresent})
		}
		s.runFor(2 * time.Minute)
		s.require(!buried(), "the tombstone stays even without the conditions")
	})
}

func (s scene) restoreBeside(req node.Request, gap time.Duration) {
	const name = "mass/0"
	p := s.listener(1)
	try := func(at *process, req node.Request, done func(node.Reply)) {
		if req.Name, req.Timeout = name, 2*time.Second; req.Update != nil {
			req.Update = req.Update.Clone()
		}
		at.run(func() { at.do(req, done) })
	}
	apply := func(u update.Update) (tag register.Tag) {
		try(p, node.Request{Op: node.Update, Update: &u}, func(r node.Reply) {
			s.require(r.Status == register.OK && r.Verdict == update.Applied, "an update was not applied")
			tag = r.Version.Tag
		})
		s.stepUntil(func() bool { return !tag.IsZero() })
		return tag
	}
	apply(update.Update{Action: update.Add})
	apply(update.Update{Action: update.Delete})
	var ask func()
	ask = func() {
		try(s.anyReady(), req, func(r node.Reply) { s.require(r.Status == register.OK, "an application's call failed") })
		s.after(gap, ask)
	}
	ask()
	s.runFor(time.Second)
	floor := p.Time() - 1000
	buried := func(m *machine) bool {
		return m.disk.others[name].Value.Deleted && m.disk.others[name].Tag.Time < floor
	}
	for raise := floor; slices.ContainsFunc(s.machines, buried); raise++ {
		s.require(raise < floor+8, "the tombstone is still under the floor")
		p.run(func() { s.raiseFloors(p, raise) })
		s.runFor(3500 * ms)
	}
	s.require(apply(update.Update{Action: update.Add, Condition: update.IfAbsent}).Time >= floor, "the object was created under the floor")
}

// In these seeds a restore raises the floor again and again, beside clients that mostly ask for deleted objects.
func TestRaisedFloorsInAStorm(t *testing.T) {
	t.Parallel()
	for seed := range *raiseSeeds {
		w := newWorld(seed*updateSeeds, nil)
		w.mix = drawMix(w.dice)
		w.mix.Shards = 1 // a simulated disk has one object of each name, and every shard has a floor marker
		w.mix.Storm, w.mix.HandoverGap, w.mix.FaultGap = 30*time.Second, 30*time.Second, 16*w.mix.FaultGap
		w.mix.Skew, w.mix.Clients, w.mix.MissesDeletes, w.mix.TargetedFault = min(w.mix.Skew, 30*ms), 0, 0, w.mix.TargetedFault/8
		err := w.try(func() {
			w.createCounters()
			w.weights = [counterOps]int{readCounter: 2, writeCounter: 1, deleteCounter: 3, addTo: 1, putIfAbsent: 1, putIfVersion: 12, deleteIfVersion: 12}
			w.bootstrap()
			var floor uint64
			w.repeat(300*ms, func(p *process) {
				if floor == 0 || w.chance(70) {
					floor = p.Time() - 1
				}
				w.raiseFloors(p, floor)
			})
			w.repeat(120*ms, func(p *process) {
				w.attemptAt(p, w.newCounterCall(oneOf(w.dice, w.counters...), readCounter), w.mix.Timeout)
			})
			w.storm()
			w.healMajorities()
			w.healAll()
			w.checkHistory()
			w.checkCounters()
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
