package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

var sweepSeeds = flag.Uint64("sweep-seeds", 100, "how many seeds TestSweepsRaceUpdates runs")

// TestSweepsRaceUpdates is a usual seed with one more client for each counter. That client gives
// the counter a time to live, and adds to it just as it falls due. The usual clients seldom do.
func TestSweepsRaceUpdates(t *testing.T) { raceSweeps(t, (*world).raceExpiry) }

// Here the time to live is a plain write's. It is often so short that the sweep races the write's own retry.
func TestSweepsRacePlainWrites(t *testing.T) { raceSweeps(t, (*world).racePlainExpiry) }

func raceSweeps(t *testing.T, race func(*world, *counter)) {
	t.Parallel()
	for i := range *sweepSeeds {
		w := newWorld((i+1)*updateSeeds, nil)
		w.mix = drawMix(w.dice)
		w.mix.Storm, w.mix.Skew = max(w.mix.Storm, 10*time.Second), oneOf(w.dice, 0, 200*ms, time.Second)
		err := w.try(func() {
			w.createCounters()
			w.weights[putWithTTL]++ // so that the oracle allows for expiry
			w.bootstrap()
			for _, o := range w.counters {
				w.after(ms, func() { race(w, o) })
			}
			w.storm()
			w.healMajorities()
			w.healAll()
			w.checkHistory()
			w.checkCounters()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", w.seed, err)
		}
	}
}

func (w *world) raceExpiry(o *counter) {
	if !w.stormy {
		return
	}
	put, ttl := w.newCounterCall(o, putWithTTL), 400*ms+w.upTo(600*ms)
	put.req.Update.TTL, o.quietUntil = ttl, w.now+ttl
	w.attempt(put, w.mix.Timeout)
	w.after(ttl+w.upTo(600*ms)-200*ms, func() {
		if w.stormy {
			w.attempt(w.newCounterCall(o, oneOf(w.dice, addTo, addTo, putIfVersion, readCounter)), w.mix.Timeout)
			w.after(w.upTo(500*ms), func() { w.raceExpiry(o) })
		}
	})
}

func (w *world) racePlainExpiry(o *counter) {
	if !w.stormy {
		return
	}
	put, ttl := w.newCounterCall(o, writeCounter), ms+w.spell(600*ms)
	put.req.Attempt.TTL = ttl
	w.attempt(put, w.mix.Timeout)
	w.after(ttl+w.upTo(400*ms), func() {
		if w.stormy {
			w.attempt(w.newCounterCall(o, oneOf(w.dice, addTo, putIfVersion, readCounter, writeCounter)), w.mix.Timeout)
			w.after(w.spell(300*ms), func() { w.racePlainExpiry(o) })
		}
	})
}

// A put with a time to live takes one round trip, and leaves one tombstone and nothing else.
func TestSweepsOfAPlainWriteLeaveOneTombstone(t *testing.T) {
	play(t, func(s scene) {
		s.seed = updateSeeds
		s.createCounters()
		s.weights[putWithTTL]++ // so that the oracle allows for expiry
		put := s.newCounterCall(s.counters[0], writeCounter)
		put.req.Attempt.TTL = time.Second
		s.attemptAt(s.listener(1), put, time.Second)
		s.runFor(900 * ms)
		s.require(put.succeeded && !s.disks[1].others["u0"].Value.Deleted, "the put has failed, or gone early")
		s.runFor(500 * ms)
		for _, m := range s.machines {
			s.require(len(m.disk.others) == 1 && m.disk.others["u0"].Value.Deleted, "a member has more than the tombstone")
		}
	})
}

func TestSweepsComeNoSoonerForAClientWhoseClockIsLate(t *testing.T) {
	play(t, func(s scene) {
		s.seed = updateSeeds
		s.createCounters()
		p, put := s.listener(1), s.newCounterCall(s.counters[0], writeCounter)
		began := p.Time()
		put.req.Attempt = register.Attempt{ID: tags.NewWriteID(1, 1), Born: began - 1_500_000, Until: began - 1_000_000, TTL: time.Minute}
		s.attemptAt(p, put, time.Second)
		s.runFor(time.Second)
		s.require(!put.succeeded || s.disks[1].others["u0"].Value.Expires >= began+60_000_000, "the object will expire early")
	})
}

// A read that finds an overdue value deletes it, and doesn't wait for a sweep.
func TestSweepsAreNotWaitedForByReads(t *testing.T) {
	play(t, func(s scene) {
		s.seed = updateSeeds
		s.createCounters()
		o := s.counters[0]
		for range 10 { // at every phase of the servers' ticks
			put := s.newCounterCall(o, putWithTTL)
			put.req.Update.TTL = time.Second
			s.attempt(put, time.Second)
			s.runFor(time.Second + 30*ms)
			s.attempt(s.newCounterCall(o, readCounter), time.Second)
			s.runFor(110 * ms)
			s.require(put.succeeded && o.told != (register.Tag{}) && o.versions[o.told].deleted, "a read has returned an overdue value")
		}
	})
}

// Server 1 deletes an object with server 2's agreement, and is cut off before it can say so. The others' clocks
// are slow, so they don't find the object due. Their next update must still begin with the same delete, and so must wait until they do.
func TestSweepsBindTheNextSequencer(t *testing.T) {
	play(t, func(s scene) {
		s.seed = updateSeeds
		s.createCounters()
		s.weights[putWithTTL]++ // so that the oracle allows for expiry
		o, sweeper := s.counters[0], s.machines[0]
		put := s.newCounterCall(o, putWithTTL)
		put.req.Update.TTL = time.Second
		s.attemptAt(sweeper.proc, put, time.Second)
		s.runFor(500 * ms)
		for _, m := range s.machines[1:] {
			m.proc.skew = -4 * time.Second
		}
		for began := s.now; s.disks[2].records[0].Horizon.Expired == 0; s.runFor(ms) {
			s.require(s.now-began < 3*time.Second, "no sweep has begun")
		}
		for _, m := range s.machines[1:] {
			s.cut(sweeper, m, time.Second, false)
		}
		s.runFor(20 * ms)
		s.require(sweeper.disk.others[o.name].Value.Deleted && !s.disks[2].others[o.name].Value.Deleted, "server 1 is not alone with the tombstone")

		early := s.newCounterCall(o, addTo)
		s.attemptAt(s.listener(2), early, time.Second)
		s.runFor(4 * time.Second)
		s.require(!early.succeeded, "an add was applied to a value that is gone, or deleted it early")
		add := s.newCounterCall(o, addTo)
		s.attemptAt(s.listener(2), add, time.Second)
		s.runFor(time.Second)
		s.require(add.succeeded && o.versions[add.tag].total == add.amount(), "the add has failed, or found the deleted value")
		s.checkCounters()
	})
}

// Server 2 has proposed to renew an object, with server 3's promise. Server 1 has heard of neither, and finds the object due.
func TestSweepsGiveWayToALaterBallot(t *testing.T) {
	play(t, func(s scene) {
		o := s.mortal(5 * time.Second)
		s.runFor(4500 * ms)
		closed := s.promise(o)
		for _, m := range s.machines[1:] {
			m.proc.skew = -4 * time.Second
		}
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			if !ok {
				return false
			}
			u, ok := m.Payload.(*update.Message)
			return ok && (k.to == 1 || k.from.id == 1 || u.Kind == update.Propose)
		}
		add := s.newCounterCall(o, addTo)
		s.attemptAt(s.listener(2), add, callLimit)
		s.runFor(400 * ms)
		s.require(s.promise(o) == closed && !s.disks[2].others[update.ProposalRecord(o.name)].Tag.Less(closed), "server 2 is not alone with its proposal")
		s.awaitDone(3*time.Second, "the sweep", func() bool { return s.disks[3].records[0].Horizon.Expired != 0 })
		s.runFor(100 * ms)
		s.require(!s.disks[1].others[o.name].Value.Deleted, "the object is swept beside a proposal that would change it")
		s.loses = nil
		s.runFor(10 * time.Second)
		s.checkCounters()
	})
}
