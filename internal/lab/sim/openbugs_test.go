package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// One member's link carries no values. A write may be refused then, but none that is acknowledged may die with the two others.
func TestDeathsSixSecondsApartLoseNothingBesideALaggingCopy(t *testing.T) {
	bug := openbug.Expect(t, "writers-outrun-lagging-copy")
	m := largeValues()
	m.Servers = 3 // so that no death is covered in time, as when there is much to copy
	playWith(t, m, func(s scene) {
		s.runFor(5 * time.Second)
		first, second, thin := s.member(0), s.member(1), s.member(2)
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			return k.to == thin.id && (ok && len(m.Value.Data) > 0 || is[*reconfig.Values](k))
		}
		s.writePadded(first)
		s.runFor(10 * time.Second)
		s.requireLagging(thin)

		late := s.objects[0]
		c := s.call(first, opWrite, late, 5*time.Second, nil)
		s.stepUntil(func() bool { return c.ended })
		written := first.disk.objects[late.index].Tag
		s.destroy(first.id)
		s.runFor(6 * time.Second)
		s.destroy(second.id)
		kept := slices.ContainsFunc(s.running(), func(p *process) bool { return p.disk.objects[late.index].Tag == written })
		if c.status == register.OK && !kept {
			bug.Error("a write was acknowledged while the copy was known to lag, and no surviving disk has it")
		}
	})
}

// A server dies with a change to three copies on its disk alone, and nobody makes another change.
func TestAnInterruptedChangeOfCopiesDoesNotApplyMuchLater(t *testing.T) {
	bug := openbug.Expect(t, "interrupted-replicas-applies-later")
	m := withServers(7)
	m.Replicas = 5
	playWith(t, m, func(s scene) {
		steady, dying := s.machines[0], s.machines[6]
		s.loses = func(k *packet) bool {
			g, ok := k.Body.(*node.Gossip)
			return ok && g.Replication.Version > 0
		}
		s.askReplicas(dying.proc, 3)
		s.stepUntil(func() bool { return dying.disk.clusterConfig.Replication.Version > 0 })
		s.stop(dying)
		s.runFor(20 * time.Second)
		s.loses = nil
		s.runFor(time.Minute)
		before := steady.disk.clusterConfig.Copies()
		s.start(dying)
		s.runFor(time.Minute)
		if after := steady.disk.clusterConfig.Copies(); after != before {
			bug.Errorf("the cluster wanted %d copies for over a minute, and %d once the dead server had returned", before, after)
		}
	})
}

// Every replay is refused, as it is when over 2 MB has been written since the head was read.
func TestALogThatOutrunsItsReplaysIsReadAtOneMoment(t *testing.T) {
	bug := openbug.Expect(t, "busy-log-read-has-stale-last")
	const keep = 5
	playBank(t, plain, func(s scene, o *place) {
		at := s.machines[0].proc
		s.stepOnLog(at, o, update.Step{Update: update.Update{Action: update.Retain}, Keep: keep}, 1)
		s.onLog(at, o, update.Update{Action: update.Append}, keep)
		reader := s.readerAt(at, o.shard, o.logName())
		do := reader.Do
		reader.Do = func(req api.Request, done func(api.Result)) {
			s.onLog(at, o, update.Update{Action: update.Append}, 2)
			if req.Op == api.Replay {
				done(api.Result{Receipt: &api.Receipt{Reset: true}})
				return
			}
			do(req, done)
		}
		answered := false
		reader.Read(api.LogRange{After: api.Oldest}, func(page *api.LogPage, err error) {
			if answered = true; err == nil && page.First != page.Last-keep+1 {
				bug.Errorf("a log that always has %d entries is said to run from %d to %d", keep, page.First, page.Last)
			}
		})
		s.require(answered, "the reader has no answer")
	})
}

// Only a set-aside disk has the delete. Its server drains beside the member that missed it, and in the second scene is then destroyed.
func TestADeleteThatWasDrainedFromASetAsideDiskSurvivesARecovery(t *testing.T) {
	bug := openbug.Expect(t, "set-aside-last-copy-loses-deletes")
	for _, destroyed := range []bool{false, true} {
		play(t, func(s scene) {
			first, second, taker := s.machines[0], s.machines[1], s.machines[2]
			s.do(first.id, opWrite)
			s.stop(taker)
			s.do(first.id, opDelete)
			s.runFor(time.Second)
			s.destroy(first.id, second.id)
			s.restartWithDiskSetAside(second)
			leaver := s.machines[len(s.machines)-1]
			s.start(taker)
			s.runFor(20 * time.Second)
			s.drain(leaver)
			s.runFor(2 * time.Minute)
			if destroyed {
				s.remove(leaver, "runs out of notice")
			}
			s.addServer(taker.region)
			s.runFor(15 * time.Second)
			s.recoverFromEverything(taker.proc)
			r := s.ask(taker.proc, node.Request{Op: node.Read, Name: s.objects[0].name})
			s.require(r.Status == register.OK, "the read fails")
			if len(r.Version.Value.Data) > 0 {
				s.require(destroyed, "the object is back, though the leaver's disk was there")
				bug.Error("the deleted object is back")
			}
		})
	}
}

// A server that the recovery left out returns, and is the only one that could take the third seat.
func TestAHeldPlaceKeepsNoServerFromItsShard(t *testing.T) {
	bug := openbug.Expect(t, "held-place-keeps-shard-degraded")
	for _, released := range []bool{true, false} {
		playBank(t, plain, func(s scene, o *place) {
			returner, survivor, dead := s.machines[0], s.machines[1], s.machines[2]
			s.missATransfer(o, survivor, losePullsOf(survivor))
			o.unjudged = true // the oracle can't count the votes of one member
			s.stop(survivor)
			s.stop(returner)
			s.replace(dead, "is destroyed")
			s.runFor(time.Second)
			s.loses = nil
			s.heal(survivor)
			s.runFor(5 * time.Second)
			s.acceptLossAt(survivor)
			s.runFor(time.Minute)
			p := survivor.proc
			holds := p.node.Status().DamagedObjects(2)
			s.require(len(holds) == 1, "the place is not held back")
			if released {
				p.run(func() { p.node.Operator().ReleasePlace(holds[0].Name, holds[0].Tag, func(node.Reply) {}) })
			}
			s.start(returner)
			s.runFor(3 * time.Minute)
			if !p.node.Status().View(o.shard).Current.Has(returner.id) {
				s.require(!released, "it has no seat, though the place was put back")
				bug.Error("with three live servers, the shard stays at two members")
			}
		})
	}
}
