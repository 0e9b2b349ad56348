package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// mortal gives a new counter a time to live.
func (s scene) mortal(ttl time.Duration) *counter {
	s.seed = updateSeeds
	s.createCounters()
	s.weights[putWithTTL]++ // so that the oracle allows for expiry
	s.renew(s.counters[0], 1, ttl)
	return s.counters[0]
}

func (s scene) renew(o *counter, at quorum.ServerID, ttl time.Duration) {
	put := s.newCounterCall(o, putWithTTL)
	put.req.Update.TTL = ttl
	s.attemptAt(s.listener(at), put, time.Second)
}

// readWithin requires a read to succeed in time, and reports whether the counter exists.
func (s scene) readWithin(o *counter, at quorum.ServerID, limit time.Duration) (exists bool) {
	read := s.newCounterCall(o, readCounter)
	s.attemptAt(s.listener(at), read, 5*time.Second)
	s.runFor(limit)
	s.require(read.succeeded, "the read has not been answered")
	return !o.versions[o.told].deleted
}

func (s scene) promise(o *counter) register.Tag {
	return s.disks[1].others[register.InternalPrefix+"p"+o.name].Tag
}

// An update would cost the read many times as much. At two of the servers it is another's turn to sweep.
func TestSweepsAreHastenedByReads(t *testing.T) {
	for at := range quorum.ServerID(3) {
		for phase := 0 * ms; phase < 100*ms; phase += 25 * ms { // of the servers' ticks
			play(t, func(s scene) {
				s.runFor(phase)
				o := s.mortal(time.Second)
				s.runFor(time.Second + 15*ms)
				ballot := s.promise(o)
				s.require(!ballot.IsZero() && !s.readWithin(o, at+1, 60*ms), "a read has returned an overdue value")
				s.require(s.promise(o) == ballot, "the read has run an update")
			})
		}
	}
}

// The put's ballot is still open, so no sweep can delete the object.
func TestSweepsThatCannotRunAreLeftToTheRead(t *testing.T) {
	play(t, func(s scene) {
		o := s.mortal(20 * ms)
		s.runFor(40 * ms)
		s.require(!s.readWithin(o, 2, 50*ms), "a read has returned an overdue value")
	})
}

// Server 3 misses a renewal, and so takes the object for overdue.
func TestSweepsThatMeetAnObjectionHoldUpNoRead(t *testing.T) {
	play(t, func(s scene) {
		o := s.mortal(time.Second)
		s.runFor(900 * ms)
		for _, m := range s.machines[:2] {
			s.cut(m, s.machines[2], 110*ms, false)
		}
		s.renew(o, 1, time.Hour)
		s.runFor(115 * ms)
		s.require(s.disks[3].others[o.name].Tag != o.told, "server 3 has the renewal")
		s.require(s.readWithin(o, 3, 150*ms), "a renewed object has gone")
	})
}

// The servers have little room for background work. The objects are all in one shard, and nobody watches them.
func TestAMassExpiryIsPacedAndHoldsUpNoRead(t *testing.T) {
	t.Parallel()
	play(t, func(s scene) {
		const objects = 3000
		p, due := s.listener(1), s.now+2*time.Second
		name := func(i int) string { return fmt.Sprint("mass/", i) }
		do := func(req node.Request, done func(node.Reply)) {
			req.Timeout = time.Second
			p.run(func() { p.do(req, done) })
		}
		left := func() (n int) {
			for i := range objects {
				if !p.machine.disk.others[name(i)].Value.Deleted {
					n++
				}
			}
			return n
		}
		for i := range objects {
			do(node.Request{Op: node.Update, Name: name(i), Update: &update.Update{Action: update.Add, TTL: due - s.now}}, func(node.Reply) {})
			if i%200 == 199 {
				s.runFor(20 * ms)
			}
		}
		s.runFor(due + 300*ms - s.now)
		s.require(left() > objects/2, "the sweeps have not yielded")

		gone := 0
		for i := 0; i < objects; i += 10 {
			do(node.Request{Op: node.Read, Name: name(i)}, func(r node.Reply) {
				if r.Status == register.OK && r.Version.Value.Deleted {
					gone++
				}
			})
		}
		s.runFor(100 * ms)
		s.require(gone == objects/10, "reads have waited for the backlog")
		s.runFor(3 * time.Second)
		s.require(left() == 0, "the sweeps have stopped")
	})
}

// Other background work takes every server's whole rate, for days.
func TestSweepsYieldOnlyForAWhile(t *testing.T) {
	play(t, func(s scene) {
		p := s.listener(1)
		p.run(func() {
			p.node.Do(node.Request{Op: node.Update, Name: "mass/0", Update: &update.Update{Action: update.Add, TTL: time.Second}, Timeout: time.Second}, func(node.Reply) {})
		})
		for _, p := range s.running() {
			p.run(func() { p.node.Background(1<<40, func() {}) })
		}
		s.runFor(9 * time.Second)
		s.require(!p.disk.others["mass/0"].Value.Deleted, "the sweep has not yielded")
		s.runFor(3 * time.Second)
		s.require(p.disk.others["mass/0"].Value.Deleted, "the sweep has yielded for too long")
	})
}

// These are the ways in which a client could tell that an overdue object is still stored.
func TestSweepsDoNotYieldOnceAClientCouldTell(t *testing.T) {
	ask := func(req node.Request) func(scene, *process) {
		return func(_ scene, p *process) { p.run(func() { p.do(req, func(node.Reply) {}) }) }
	}
	fill := func(f node.Fullness) func(scene, *process) {
		return func(s scene, p *process) {
			p.fullness = f
			for _, q := range s.running() {
				q.tell(s.reachableMembers(nil, q))
			}
		}
	}
	for name, notice := range map[string]func(scene, *process){
		"read":    ask(node.Request{Op: node.Read, Name: "mass/0", Timeout: time.Second}),
		"listing": ask(node.Request{Op: node.Scan, Name: "mass/", Limit: 10, Timeout: time.Second}),
		"watch":   ask(node.Request{Op: node.Follow, Name: "mass/", Timeout: time.Second}),
		"disk":    fill(node.DiskNearlyFull),
		"names":   fill(node.NamesNearlyFull),
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				p := s.listener(1)
				ask(node.Request{Op: node.Update, Name: "mass/0", Update: &update.Update{Action: update.Add, TTL: time.Second}, Timeout: time.Second})(s, p)
				for _, p := range s.running() {
					p.run(func() { p.node.Background(1<<40, func() {}) })
				}
				s.runFor(3 * time.Second)
				notice(s, s.listener(2))
				s.runFor(900 * ms)
				s.require(p.disk.others["mass/0"].Value.Deleted, "the sweep has yielded")
			})
		})
	}
}
