package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

// Machines reboot in most seeds, and lose their witnesses. In some seeds disks also go back in time, mostly in a
// power cut and unknown to every ledger. Unlike a stale server, such a disk goes on to vote, so what it answers is checked.

// witnessed reports whether a start on m finds a witness that vouches for its disk. A stale server that
// has one stands for a machine that was copied with its memory, against which there are only the ledgers.
func (w *world) witnessed(m *machine, boot uint64) bool {
	draw := quorum.Mix(w.seed + boot)
	rebooted := w.stormy && draw%3 == 0 && w.mayReboot()
	if m.stale != nil {
		rebooted = draw%16 == 0 // seldom, as the rules for a proven disk are the harder ones to reach
		m.stale.witnessed, m.proven = !rebooted, true
	}
	if m.proven && !rebooted {
		return true
	}
	w.mark("unproven disk")
	w.actAsOperator(m, boot)
	return false
}

// mayReboot is false in most seeds that damage lone writes. Beside a reboot, nobody can show that such a write never finished.
func (w *world) mayReboot() bool { return w.mix.LoneDamage == 0 || w.seed%4 == 1 }

// actAsOperator waits for the storm to end. It then names as lost the servers that m says it
// is waiting for, if they are gone, are kept down, or have amnesia, and some shard can't replace them.
func (w *world) actAsOperator(m *machine, boot uint64) {
	w.after(time.Second, func() {
		p := m.proc
		if w.noOperator || p == nil || p.lineage.Running().Boot != boot || m.stale != nil || p.node.Status().DiskProven() && p.node.Status().Behind() == 0 {
			return
		}
		for _, wait := range p.node.Status().Waits() {
			if wait.Server == m.id && wait.For.Has(m.id) && !w.stormy && !w.disastrous && !p.forgetting && p.node.Status().Ready() {
				w.runRecover(p)
			}
			lost := slices.DeleteFunc(slices.Clone(wait.For), func(id quorum.ServerID) bool {
				d := w.disks[id]
				return !d.lost && len(d.forgotten) == 0 && !slices.ContainsFunc(w.machines, func(x *machine) bool { return x.disk == d && x.keptDown })
			})
			stuck := func(s quorum.Shard) bool { return !w.mendsItself(p, s) }
			if wait.Server == m.id && !w.stormy && !w.hasLostShard() && len(lost) > 0 && slices.ContainsFunc(wait.Shards, stuck) && w.hasNewestViews(p) {
				w.mark("an operator ends a wait")
				p.run(func() { p.node.Operator().Excuse(lost, nil) })
			}
		}
		w.actAsOperator(m, boot)
	})
}

// hasNewestViews reports whether p knows all that a census would tell it.
func (w *world) hasNewestViews(p *process) bool {
	return !slices.ContainsFunc(w.running(), func(other *process) bool {
		for s, view := range other.node.Status().Views() {
			if view.Epoch() > p.node.Status().View(quorum.Shard(s)).Epoch() {
				return true
			}
		}
		return false
	})
}

// hasOldDisks chooses the seeds in which disks go back.
func hasOldDisks(seed uint64) bool { return seed%6 == 0 }

// rewindLater takes snapshots of one or two disks. They go back to those later, if the cluster could lose them altogether.
func (w *world) rewindLater(first *process) {
	var victims []*process
	var snapshots []*disk
	for _, p := range slices.Compact([]*process{first, oneOf(w.dice, w.running()...)}) {
		if p.disk.clusterConfig.Started && p.disk.unwound == nil && !p.isAQuorum() { // which alone may have a write
			victims, snapshots = append(victims, p), append(snapshots, p.disk.clone())
		}
	}
	w.after(w.spell(longest), func() {
		alive, powerCut := w.running(), w.chance(800)
		for i, p := range victims {
			if !slices.Contains(alive, p) || !w.stormy || p.disk.lost || !w.canLose(p.id) {
				continue
			}
			w.logf(p.machine, "FAULT goes back in time")
			w.mark("disk went back")
			if w.crash(p.machine, w.spell(longest/2)); powerCut {
				w.cutPower(p)
				for _, m := range w.machines {
					m.disk.ledger = maps.Clone(m.disk.ledger)
					delete(m.disk.ledger, p.id)
				}
			}
			w.rewind(p.machine, snapshots[i])
		}
	})
}

// rewind gives a machine that is down an earlier state of its disk.
func (w *world) rewind(m *machine, snapshot *disk) {
	snapshot.unwoundAt = w.now
	snapshot.unwound, snapshot.old, snapshot.alsoKnew = m.disk.clone(), true, make([]quorum.Set, len(m.disk.records))
	for s, r := range m.disk.records {
		if r.Consent != nil && snapshot.records[s].Consent == nil {
			w.chains[s].loseConsent(m.id, r)
		}
		for _, other := range w.machines {
			if other != m && other.disk.records[s].View.Current.Number >= r.View.Current.Number {
				snapshot.alsoKnew[s].Add(other.id)
			}
		}
	}
	*m.disk, m.proven, m.backup = *snapshot, false, nil
	w.scrubAgain(m)
}

// refuseInTime is for an old disk that consents to join. If some peer remembers it further on, it may be lost when the two meet.
// canLose allowed for that only in the shards that it had. So if these members couldn't spare it, that peer meets it now.
func (w *world) refuseInTime(p *process, members []quorum.ServerID) {
	if (quorum.Config{Members: members}).Majority(func(id quorum.ServerID) bool { return w.disks[id].sound() }) {
		return
	}
	for _, m := range w.machines {
		ledger := m.disk.ledger
		if m.proc != nil {
			ledger = m.proc.seen
		}
		if seen, known := ledger[p.id]; known && m.id != p.id && !(rollback.Ledger{p.id: seen}).Admit(p.id, p.lineage) {
			w.replace(p.machine, "is refused by "+m.String()+" at the last moment")
			return
		}
	}
}

// catchesUp reports whether p's copy of a shard is catching up, as p last said.
func (p *process) catchesUp(s quorum.Shard) bool {
	return slices.ContainsFunc(p.node.Status().Waits(), func(w node.Wait) bool { return w.Server == p.id && slices.Contains(w.Shards, s) })
}

// awaitCatchUps requires that they all end. One may take the tag of a record that no member can read, which loses that record.
// Each has the time of a handover, which begins again for as long as it itself waits for a member that is down: the plan must first replace that one.
func (w *world) awaitCatchUps() {
	waits := func(p *process) bool { return !p.node.Status().DiskProven() && p.node.Status().Behind() > 0 }
	down := func(id quorum.ServerID) bool {
		return !slices.ContainsFunc(w.running(), func(p *process) bool { return p.id == id })
	}
	began, since := w.now, map[*process]time.Duration{}
	for ; slices.ContainsFunc(w.running(), waits); w.runFor(100 * ms) {
		for _, p := range w.running() {
			forDown := func(wait node.Wait) bool { return wait.Server == p.id && slices.ContainsFunc(wait.For, down) }
			if slices.ContainsFunc(p.node.Status().Waits(), forDown) {
				since[p] = w.now
			}
			if waits(p) && w.now >= min(max(since[p], began)+handoverLimit, began+settleLimit) {
				w.failf("no progress: after %v, %v has not caught up: %v", w.now-began, p, p.node.Status().Waits())
			}
		}
	}
}

// checkCaughtUp is for a copy that votes, or now may. It must have each latest version
// that its disk had before it went back, and no value whose tombstone has been collected.
func (w *world) checkCaughtUp(p *process, s quorum.Shard) {
	old := p.disk.unwound
	if old == nil || !p.node.Status().View(s).Has(p.id) || w.chains[s].forcedByHand() {
		return
	}
	if w.checkNothingUndeleted(p, s); old.records[s].Since != p.disk.records[s].Since {
		return
	}
	if knew, knows := old.records[s].View.Current.Number, p.node.Status().View(s).Current.Number; knows < knew && !w.forgotInstallAlone(p, s) {
		w.failf("%v votes in configuration %d of shard %d, and knew of %d before it went back", p, knows, s, knew)
	}
	now := *p.disk
	now.unwound = nil
	for _, o := range w.objects {
		if had, has := o.tagOn(old), o.tagOn(&now); o.shard == s && had == o.told && has.Less(had) {
			w.failf("%v votes without %s at %v, which it had before it went back", p, o.name, had)
		}
	}
	for _, o := range w.counters {
		if had, has := o.tagOn(old), o.tagOn(&now); o.shard == s && had == o.told && has.Less(had) && !w.neverCountedOn(p, o) {
			w.failf("%v votes without %s at %v, which it had before it went back", p, o.name, had)
		}
	}
}

// neverCountedOn reports whether a quorum holds a counter's latest version without p, and p's lost copy of it was no vote:
// p was only warming, or no client was told of that version until after p's disk had gone back.
func (w *world) neverCountedOn(p *process, o *counter) bool {
	holds := func(id quorum.ServerID) bool { return id != p.id && !w.syncedTag(w.disks[id], o.name).Less(o.told) }
	noVote := !p.disk.unwound.records[o.shard].View.Has(p.id) || p.disk.unwoundAt != 0 && o.toldAt > p.disk.unwoundAt
	return noVote && p.node.Status().View(o.shard).Quorum(holds)
}

func (w *world) checkNothingUndeleted(p *process, s quorum.Shard) {
	check := func(name string, v register.Version, collected register.Tag) {
		if !v.Tag.IsZero() && !v.Value.Deleted && v.Tag.Less(collected) && w.shardOf(name) == s {
			w.failf("%v votes with %s at %v, though its tombstone at %v has been collected", p, name, v.Tag, collected)
		}
	}
	if p.disk.records[s].Since == 0 || p.amnesia[s] != nil {
		return // it has no copy that votes
	}
	for _, o := range w.objects {
		check(o.name, p.disk.objects[o.index], o.collected)
	}
	for _, o := range w.counters {
		check(o.name, p.disk.others[o.name].Version, o.collected)
	}
}

// forgotInstallAlone reports whether p is back in the joint view of an install of which no other member
// could have told it. It must then have made a promise that stands in for any that it gave after the install.
func (w *world) forgotInstallAlone(p *process, s quorum.Shard) bool {
	had, has := p.disk.unwound.records[s], p.disk.records[s]
	couldTell := func(id quorum.ServerID) bool { return has.View.Has(id) && !w.disks[id].old && !w.disks[id].lost }
	return p.disk.alsoKnew != nil && !slices.ContainsFunc(p.disk.alsoKnew[s], couldTell) && !had.View.Joint() &&
		has.View.Next.Number == had.View.Current.Number && had.Proposal == nil && had.Promised.Less(has.Promised)
}

// mendsItself reports whether the other members of a shard can replace those that are absent, with no help from waiter.
func (w *world) mendsItself(waiter *process, s quorum.Shard) bool {
	view := waiter.node.Status().View(s)
	find := func(match func(*process) bool) bool { return slices.ContainsFunc(w.running(), match) }
	votes := func(id quorum.ServerID) bool {
		return find(func(p *process) bool { return p.id == id && p.node.Status().DiskProven() && len(p.disk.forgotten) == 0 })
	}
	picksWaiter := func(p *process) bool {
		return slices.ContainsFunc(p.node.Status().Health().Moves, func(m placement.Move) bool { return m.Shard == s && m.In == waiter.id })
	}
	absent := 0
	for _, id := range view.Members() {
		if id == waiter.id || votes(id) {
			continue
		}
		if absent++; absent > 1 && !view.Has(waiter.id) && find(picksWaiter) {
			return false // the plan counts on the waiter, whose copy can do without only one member
		}
		spare := func(p *process) bool {
			return !view.Has(p.id) && !p.draining && p.node.Status().DiskProven() && len(p.disk.forgotten) == 0 && p.region == w.disks[id].region
		}
		if !find(spare) {
			return false
		}
	}
	return view.Quorum(votes)
}
