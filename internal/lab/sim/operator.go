package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// The operator of a seed with disasters runs 'recover' for as long as some shard has no majority, whatever the
// weather. It names only servers that have stopped or await a recovery, and lets each place that is held back go on.

// operatorDelay is the least time between a loss and the command.
const operatorDelay = 2 * time.Second

func (w *world) watchForLosses() {
	w.chooseSide()
	w.noteLosses()
	due := w.hasLostShard() && !slices.ContainsFunc(w.chains, func(t *truth) bool { return t.loss != nil && w.now < t.loss.at+operatorDelay })
	ready := len(w.running()) == len(w.machines) || hasWorseDisasters(w.seed) && w.eraIsKnown() // or it might force a rival view
	if p := w.recovering; due && ready && (p == nil || p.dead) {
		w.atOneOf(slices.DeleteFunc(w.readyServers(), func(p *process) bool { return p.forgetting }), w.runRecover)
	}
	for _, p := range w.running() {
		for _, hold := range p.node.Status().DamagedObjects(len(w.places)) {
			p.run(func() { p.node.Operator().ReleasePlace(hold.Name, hold.Tag, func(node.Reply) {}) })
		}
	}
	w.after(max(500*ms, w.grain), w.watchForLosses)
}

// chooseSide does as the status says where rivals have met. It keeps the latest recovery.
func (w *world) chooseSide() {
	for _, p := range w.running() {
		if side := p.node.Status().Side(); side.Halted && side.Recoveries.Rivals(w.chosen) {
			w.replace(p.machine, "follows a rival recovery")
		} else if side.Halted {
			w.crash(p.machine, time.Second)
		}
	}
}

func (w *world) hasLostShard() bool {
	return slices.ContainsFunc(w.chains, func(t *truth) bool { return t.loss != nil })
}

// restsOnOldDisk reports whether 'forget' might lose writes: a shard has no majority, and some disk has gone back.
func (w *world) restsOnOldDisk() bool {
	return w.hasLostShard() && slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.unwound != nil })
}

// runRecover does what the real server does for the command. The operator may interrupt it.
func (w *world) runRecover(p *process) {
	var named quorum.Set
	for id := quorum.ServerID(1); int(id) < len(w.disks); id++ {
		if w.disks[id].lost {
			named.Add(id)
		}
	}
	for _, wait := range p.node.Status().Waits() {
		if wait.For.Has(wait.Server) {
			named.Add(wait.Server)
		}
	}
	for _, m := range w.machines {
		if m.keptDown && !w.disastrous {
			named.Add(m.id)
		}
	}
	w.logf(p.machine, "is told to recover without %v", short(named))
	w.recovering, w.recoveringSince, p.forgetting, p.unheard = p, w.now, true, nil
	began, patience := w.now, oneOf(w.dice, w.spell(longest), callLimit, callLimit)
	var poll func()
	poll = func() {
		p.noteUnheard()
		err := node.ErrSalvaging
		if len(p.node.Operator().AskUnheard()) == 0 {
			err = w.tryRecover(p, &named)
		}
		if errors.Is(err, node.ErrSalvaging) && w.now < began+patience {
			w.after(20*ms, func() { p.run(poll) })
			return
		}
		w.logf(p.machine, "ends 'recover': %v", err)
		w.markIf(err != nil, "recover is cut short")
		p.node.Operator().EndRecovery()
		w.recovering, p.forgetting = nil, false
	}
	p.run(func() {
		p.node.Operator().BeginRecovery()
		p.node.Operator().ExcludeRivals()
		poll()
	})
}

// tryRecover takes the servers that hold nothing off the list.
func (w *world) tryRecover(p *process, named *quorum.Set) error {
	w.forcing = p
	shards, err := p.node.Operator().Recover(*named)
	if w.forcing = nil; len(shards) > 0 {
		w.chosen = p.node.Status().Side().Recoveries
		p.node.Operator().SpreadViews()
	}
	for _, id := range *named {
		if err != nil && strings.Contains(err.Error(), id.String()+" holds no shard") {
			*named = named.Without(id)
			return w.tryRecover(p, named)
		}
	}
	return err
}

// noteUnheard remembers the servers that gossip has hidden from a recovery, which may therefore leave their copies out.
func (p *process) noteUnheard() {
	for _, m := range p.w.machines {
		if !slices.ContainsFunc(p.listed, func(x node.Member) bool { return x.ID == m.id && x.Cluster != 0 }) {
			p.unheard.Add(m.id)
		}
	}
}

// awaitRecovery heals every server that is left, and requires the operator to succeed.
func (w *world) awaitRecovery() {
	w.logf(nil, "THE SURVIVORS ARE HEALED")
	for _, m := range w.machines {
		w.heal(m)
	}
	w.grain = 20 * ms
	w.runFor(2 * longest) // in which every new server starts
	w.await(3*handoverLimit, func() string {
		w.noteLosses()
		switch s := slices.IndexFunc(w.chains, func(t *truth) bool { return t.loss != nil }); {
		case s >= 0:
			return fmt.Sprintf("shard %d has not been recovered", s)
		case !w.eraIsKnown():
			return "a server has not heard of the recovery"
		case slices.ContainsFunc(w.running(), func(p *process) bool { return p.node.Status().DamagedValues() > 0 }):
			return "a place is still held back"
		}
		return w.unfinishedHandover()
	})
}
