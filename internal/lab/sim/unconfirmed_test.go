package sim

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
)

var (
	unconfirmedFirst = flag.Uint64("unconfirmed-first", 1, "the first seed of TestUnconfirmedClocksExpireNothingEarly; with one seed, it is traced")
	unconfirmedSeeds = flag.Uint64("unconfirmed-seeds", 200, "how many seeds TestUnconfirmedClocksExpireNothingEarly runs")
)

// TestUnconfirmedClocksExpireNothingEarly is a usual seed with many expiries, in which servers start and wake with their time unconfirmed.
func TestUnconfirmedClocksExpireNothingEarly(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for i := range *unconfirmedSeeds {
		w := newWorld((*unconfirmedFirst+i)*updateSeeds, nil)
		if w.marks = marks; *unconfirmedSeeds == 1 {
			w.trace = os.Stdout
		}
		w.mix = drawMix(w.dice)
		w.mix.Unconfirmed, w.mix.Skew, w.mix.Storm = true, oneOf(w.dice, 5*time.Second, time.Hour), max(w.mix.Storm, 10*time.Second)
		err := w.try(func() {
			w.createCounters()
			w.weights[putWithTTL], w.weights[writeCounter], w.weights[readCounter] = 3, 3, 6
			w.bootstrap()
			w.repeat(time.Second, w.freeze)
			w.repeat(time.Second, func(p *process) { w.crash(p.machine, w.spell(200*ms)) })
			w.storm()
			w.healMajorities()
			w.healAll()
			w.checkHistory()
			w.checkCounters()
		})
		if err != nil {
			t.Fatalf("-unconfirmed-first %d: %v", *unconfirmedFirst+i, err)
		}
	}
	for _, mark := range []string{"started unconfirmed, and ahead", "woke unconfirmed", "dated an expiry", "expired"} {
		if marks[mark] == 0 && *unconfirmedSeeds > 1 {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

// leased plays a script in which a counter has just been given a time to live.
func leased(t *testing.T, ttl time.Duration, script func(s scene, o *counter)) {
	m := plain
	m.Unconfirmed = true
	playWith(t, m, func(s scene) {
		o := s.newCounter("u0")
		s.counters = append(s.counters, o)
		put := s.newCounterCall(o, writeCounter)
		put.req.Attempt.TTL = ttl
		s.require(s.succeedsAt(s.listener(1), put), "the put failed")
		script(s, o)
	})
}

func (s scene) succeedsAt(p *process, c *counterCall) bool {
	for s.attemptAt(p, c, 5*time.Second); c.open > 0; {
		s.runFor(ms)
	}
	s.runFor(50 * ms)
	return c.succeeded
}

// A server's timer gains an hour behind a cut, and it asks for a sweep. The request waits for the cut
// to heal, and the handshake then leaves that server unconfirmed. The oracle fails the run if the object goes.
func TestUnconfirmedTimeComesTooLateToRecallASweep(t *testing.T) {
	leased(t, 10*time.Minute, func(s scene, o *counter) {
		fast := s.listener(1)
		var queued []*packet
		s.loses = func(k *packet) bool {
			if is[*reconfig.Sweep](k) {
				queued = append(queued, k)
			}
			return k.from == fast
		}
		for fast.skew = time.Hour; len(queued) == 0; {
			s.runFor(10 * ms)
		}
		s.loses, fast.skew, fast.unconfirmed = nil, 0, unconfirmed{s.now + 3*time.Second, time.Hour}
		for _, k := range queued {
			s.deliver(k)
		}
		s.runFor(10 * time.Second)
		s.require(s.succeedsAt(fast, s.newCounterCall(o, addTo)), "an add failed")
	})
}

// A read finds the object overdue by a clock that is unconfirmed, and puts it first in line for a sweep. Then the clock is set right.
func TestUnconfirmedTimeThatHastensASweepDeletesNothing(t *testing.T) {
	leased(t, 3*time.Second, func(s scene, o *counter) {
		p := s.listener(1)
		p.unconfirmed = unconfirmed{s.now + 100*ms, time.Hour}
		s.require(s.succeedsAt(p, s.newCounterCall(o, readCounter)), "the read failed")
		s.runFor(5 * time.Second)
	})
}

func TestUnconfirmedTimeThatIsBriefFailsNoCall(t *testing.T) {
	leased(t, time.Hour, func(s scene, o *counter) {
		for _, op := range []counterOp{addTo, readCounter, addTo} {
			for _, p := range s.running() {
				p.unconfirmed = unconfirmed{s.now + time.Second, -time.Minute}
			}
			s.require(s.succeedsAt(s.listener(1), s.newCounterCall(o, op)), "a call failed")
			s.runFor(5 * time.Second)
		}
	})
}

func TestUnconfirmedTimeThatLastsRefusesOnlyWhatNeedsTheTime(t *testing.T) {
	leased(t, time.Second, func(s scene, o *counter) {
		for _, p := range s.running() {
			p.unconfirmed = unconfirmed{never, -time.Minute}
		}
		s.runFor(2 * time.Second)
		for _, req := range []node.Request{s.newCounterCall(o, addTo).req, s.newCounterCall(o, readCounter).req, {Op: node.Scan, Name: "u", Limit: 10}} {
			got, p := register.OK, s.listener(1)
			req.Timeout = 5 * time.Second
			p.run(func() { p.node.DoInShard(0, req, func(r node.Reply) { got = r.Status }) })
			if s.runFor(6 * time.Second); got != register.Unavailable {
				s.failf("operation %d ends as %s", req.Op, statusNames[got])
			}
		}
		s.do(1, opWrite)
		s.do(2, opRead)
	})
}

// A write is in doubt, and for two seconds every member refuses its retries as if it were overloaded.
func TestRefusalsDoNotPushATagRangeAheadOfTheClock(t *testing.T) {
	play(t, func(s scene) {
		s.addServer("a") // which is given no shard
		s.runFor(time.Second)
		relay, refusals := s.listener(4), 0
		s.loses = func(k *packet) bool {
			req, ok := k.Body.(*node.Request)
			if !ok || req.Op != node.Write {
				return false
			}
			if ahead := time.Duration(int64(req.Attempt.Until-relay.Time())) * time.Microsecond; ahead > timing.MaxTagRange+timing.Slack {
				s.failf("after %d refusals, a tag range ends %v ahead of the clock", refusals, ahead)
			}
			reply := &node.Reply{ID: req.ID, Result: register.Result{Status: register.Unavailable}}
			if !req.Attempt.IsRetry() {
				reply.Status = register.Unknown
			}
			refusals++
			answer := node.Envelope{Shard: k.Shard, Epoch: k.Epoch, Body: reply}
			s.after(5*ms, func() { s.listener(k.to).Send(relay.id, answer) })
			return true
		}
		c := s.call(relay, opWrite, s.objects[0], 8*time.Second, nil)
		s.runFor(2 * time.Second)
		s.require(refusals > 10, "too few retries were refused")
		s.loses = nil
		s.requireOK(c)
	})
}

// The coordinator believes that round trips take seconds, as it does just after a slow spell. They take 10 ms.
func TestAStaleRoundTripStretchesNoTimeToLive(t *testing.T) {
	leased(t, time.Hour, func(s scene, o *counter) {
		s.mix.Latency = time.Second
		for seed := range uint64(20) {
			for _, p := range s.running() {
				p.noiseSeed = seed + 1
			}
			put := s.newCounterCall(o, writeCounter)
			put.req.Attempt.TTL = time.Hour
			s.require(s.succeedsAt(s.listener(1), put), "a put failed")
			if excess := time.Duration(int64(o.versions[o.told].expires-s.trueTime()))*time.Microsecond - time.Hour; excess > 300*ms {
				s.failf("%v lives %v too long", put, excess)
			}
		}
	})
}

// Every clock stays unconfirmed, and an hour behind.
func TestUnconfirmedTimeThatLastsStopsOnlyTheUpdatesThatMeetAnExpiry(t *testing.T) {
	leased(t, time.Minute, func(s scene, timed *counter) {
		untimed := s.newCounter("u1")
		s.counters = append(s.counters, untimed)
		for _, p := range s.running() {
			p.unconfirmed = unconfirmed{s.now + time.Minute, -time.Hour}
		}
		s.require(s.succeedsAt(s.listener(1), s.newCounterCall(untimed, addTo)), "an add failed")
		s.require(!s.succeedsAt(s.listener(1), s.newCounterCall(timed, addTo)), "an add to an object with an expiry succeeded")
		s.require(!s.succeedsAt(s.listener(1), s.newCounterCall(untimed, putWithTTL)), "an update gave an expiry")
	})
}

// The coordinator's own copy has missed the put that gave the expiry, so only the sequencer can find it.
func TestUnconfirmedTimeThatLastsStopsAnUpdateAtACopyThatLacksTheExpiry(t *testing.T) {
	leased(t, time.Minute, func(s scene, _ *counter) {
		o, behind := s.newCounter("u1"), s.listener(1)
		s.counters = append(s.counters, o)
		s.loses = func(k *packet) bool { return k.to == behind.id }
		put := s.newCounterCall(o, writeCounter)
		put.req.Attempt.TTL = time.Minute
		s.require(s.succeedsAt(s.listener(2), put), "the put failed")
		s.require(behind.disk.others[o.name].Tag.IsZero(), "the copy is not behind")
		s.loses = nil
		for _, p := range s.running() {
			p.unconfirmed = unconfirmed{s.now + time.Minute, -time.Hour}
		}
		before := s.listener(2).disk.others[o.name].Tag
		s.succeedsAt(behind, s.newCounterCall(o, addTo))
		s.require(s.listener(2).disk.others[o.name].Tag == before, "an add to an object with an expiry was applied")
	})
}

// A server that ran on behind a cut has a later time. Its update waits for the others, whose return puts that time in doubt.
func TestUnconfirmedTimeJudgesNoUpdateThatWasUnderWay(t *testing.T) {
	t.Run("an object", func(t *testing.T) { play(t, func(s scene) { s.lockBehindACut(0) }) })
	t.Run("a place", func(t *testing.T) { playBank(t, plain, func(s scene, _ *place) { s.lockBehindACut(1) }) })
}

func (s scene) lockBehindACut(shard quorum.Shard) {
	late, cut := s.listener(1), true
	s.loses = func(k *packet) bool { return cut && (k.from == late || k.to == late.id) }
	lock := func(p *process) *node.Reply {
		got, u := new(node.Reply), &update.Update{Action: update.Put, Condition: update.IfAbsent, TTL: 10 * time.Second}
		p.run(func() {
			p.node.DoInShard(shard, node.Request{Op: node.Update, Name: "lock", Update: u, Timeout: 3 * time.Second}, func(r node.Reply) { *got = r })
		})
		return got
	}
	granted := func(r *node.Reply) bool {
		return r.Status == register.OK && r.Verdict == update.Applied && !r.Version.Tag.IsZero()
	}
	first := lock(s.listener(2))
	s.runFor(time.Second)
	s.require(granted(first), "the lock was not granted")
	late.skew = 15 * time.Second
	second := lock(late)
	s.runFor(10 * ms)
	cut, late.skew, late.unconfirmed = false, 0, unconfirmed{never, late.skew}
	s.runFor(4 * time.Second)
	s.require(!granted(second), "the lock has a second holder")
}
