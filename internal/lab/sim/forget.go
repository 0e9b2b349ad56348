package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// A controller runs 'forget' in the middle of the storm, at any server, and often at several at once. It names
// only servers that are destroyed, and accepts no loss. So every check of the oracle holds across it.

// rebootBesideADeath reboots p, while a server that shares a shard with it is destroyed.
func (w *world) rebootBesideADeath(p *process) {
	victims := slices.DeleteFunc(w.running(), func(other *process) bool {
		shares := func(v quorum.View) bool { return v.Has(p.id) && v.Has(other.id) }
		return other == p || !slices.ContainsFunc(p.node.Status().Views(), shares) || !w.canLose(other.id)
	})
	if len(victims) == 0 || !w.mayReboot() {
		return
	}
	w.crash(p.machine, w.spell(longest/4))
	p.machine.proven = false
	w.kill(oneOf(w.dice, victims...))
}

// destroyed is what a platform knows. A disk of which some machine has a copy is not destroyed.
func (w *world) destroyed(id quorum.ServerID) bool {
	return w.disks[id].lost && !slices.ContainsFunc(slices.Concat(w.machines, w.sleepers), func(m *machine) bool { return m.id == id })
}

// control looks at the status of some server, and runs 'forget' there if a wait is for a destroyed one.
func (w *world) control(p *process) {
	isDestroyed := func(wait node.Wait) bool { return slices.ContainsFunc(wait.For, w.destroyed) }
	if p.forgetting || w.restsOnOldDisk() || !p.node.Status().KnowsPeers() || !slices.ContainsFunc(p.node.Status().Waits(), isDestroyed) {
		return
	}
	var named quorum.Set
	for id := quorum.ServerID(1); int(id) < len(w.disks); id++ {
		if w.destroyed(id) {
			named.Add(id)
		}
	}
	w.runForget(p, named, func(_ []quorum.Shard, err error) {
		w.markIf(err == nil, "a destroyed server is forgotten")
		w.markIf(err != nil, "forget is refused")
	})
}

// excuse lets one copy catch up without one member, until its process ends.
type excuse struct {
	shard  quorum.Shard
	member quorum.ServerID
}

// noteExcuse follows the rule of node/forget.go: an excuse counts once it has reached the copy, and not in an older view than its own.
func (p *process) noteExcuse(s quorum.Shard, given quorum.Epoch, members []quorum.ServerID) {
	if p.stale == nil || int(s) >= p.node.Status().Shards() || p.node.Status().View(s).Epoch() < given {
		return
	}
	for _, id := range members {
		p.excuses = append(p.excuses, excuse{s, id})
	}
}

// runForget does what the real server does for the command, and calls done unless p stops first.
func (w *world) runForget(p *process, named quorum.Set, done func(lost []quorum.Shard, err error)) {
	w.logf(p.machine, "is told to forget %v", short(named))
	p.forgetting = true
	giveUpAt := w.now + 2*time.Second
	var poll func()
	poll = func() {
		var lost []quorum.Shard
		err := node.ErrSalvaging
		if len(p.node.Operator().AskUnheard()) == 0 || w.now >= giveUpAt {
			lost, err = p.node.Operator().Forget(named)
		}
		if errors.Is(err, node.ErrSalvaging) && w.now < giveUpAt {
			w.after(20*ms, func() { p.run(poll) })
			return
		}
		w.logf(p.machine, "ends 'forget': %v, leaving shards %v alone", err, lost)
		for s, view := range p.node.Status().Views() {
			if err == nil && !slices.Contains(lost, quorum.Shard(s)) {
				p.noteExcuse(quorum.Shard(s), view.Epoch(), named)
			}
		}
		p.node.Operator().EndRecovery()
		p.forgetting = false
		done(lost, err)
	}
	p.run(func() {
		p.node.Operator().BeginRecovery()
		poll()
	})
}
