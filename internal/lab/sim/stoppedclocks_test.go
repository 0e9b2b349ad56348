package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// In these scenes a hypervisor has just stopped both of one machine's clocks, and a call is the first thing to reach it.

const clocksStopFor = 1900 * ms

// playStoppedClocks gives each member of the object's shard its turn, so that one is its sequencer.
func playStoppedClocks(t *testing.T, script func(s homeTrial, p *process)) {
	for i := range 3 {
		t.Run(fmt.Sprint("member ", i), func(t *testing.T) {
			clockedHomeLayout("aaabc", 0).compare(t, t, func(s homeTrial) {
				s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
				script(s, s.where("a")[i].proc)
				s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
			})
		})
	}
}

// stopClocks loses every message meanwhile, so nobody sweeps, and only a call's own answers can give the stop away. With no trigger, p runs on.
func (s homeTrial) stopClocks(p *process) {
	if s.triggered {
		s.loses = func(*packet) bool { return p.paused() }
		p.suspend(clocksStopFor)
		p.run(func() { p.wallError -= clocksStopFor })
	} else {
		s.runFor(clocksStopFor)
	}
}

func (s homeTrial) askAfterAStop(p *process, req node.Request) (reply *node.Reply, began uint64) {
	s.stopClocks(p)
	req.Name, req.Timeout = s.counter.name, 3*time.Second
	p.run(func() {
		began = s.trueTime()
		p.do(req, func(r node.Reply) { reply = &r })
	})
	s.stepUntil(func() bool { return reply != nil })
	return reply, began
}

func (s homeTrial) lockFor(ttl time.Duration) *counterCall {
	put := s.newCounterCall(s.counter, putWithTTL)
	put.req.Update = &update.Update{Action: update.Put, Value: put.req.Update.Value, TTL: ttl}
	return put
}

func TestAServerWhoseClocksStoppedGrantsNoShortLife(t *testing.T) {
	const ttl = time.Hour
	for _, op := range []node.Op{node.Write, node.Update} {
		playStoppedClocks(t, func(s homeTrial, p *process) {
			s.require(s.succeedsAt(p, s.lockFor(ttl)), "the first put fails")
			req := s.lockFor(ttl).req
			if op == node.Write {
				req = s.newCounterCall(s.counter, writeCounter).req
				req.Attempt.TTL = ttl
			}
			reply, began := s.askAfterAStop(p, req)
			s.require(s.triggered || reply.Status == register.OK, "the put fails with no stop")
			if reply.Status == register.OK {
				read := s.ask(s.where("b")[0].proc, node.Request{Op: node.Read, Name: s.counter.name})
				s.expect(read.Version.Value.Expires+uint64(earliness.Microseconds()) >= began+uint64(ttl.Microseconds()), "a put has succeeded, and will expire early")
			} else {
				s.expect(reply.Status != register.Unknown || reply.Misdated, "a retry would report the put as a success")
			}
		})
	}
}

func TestAServerWhoseClocksStoppedShowsNothingOverdue(t *testing.T) {
	for _, op := range []counterOp{readCounter, putIfAbsent} {
		playStoppedClocks(t, func(s homeTrial, p *process) {
			s.require(s.succeedsAt(p, s.lockFor(clocksStopFor-earliness-100*ms)), "the put fails")
			reply, began := s.askAfterAStop(p, s.newCounterCall(s.counter, op).req)
			s.expect(reply.Status != register.OK || !reply.Version.Value.Overdue(began), "the call shows an object whose time was over")
		})
	}
}

// afterAStop is what becomes of the stopped server once the first attempt has been made.
type afterAStop struct {
	name             string
	deaf, mute       bool
	stops, comesBack bool
}

// The client never hears how its first attempt has ended, or doesn't understand it, and retries elsewhere.
func TestAServerWhoseClocksStoppedLeavesNoShortLifeToARetry(t *testing.T) {
	for _, kind := range []string{"put", "update", "transactions"} {
		for _, fate := range []afterAStop{
			{name: "runs on"},
			{name: "hears nothing and dies", deaf: true, stops: true},
			{name: "is cut off", deaf: true, mute: true},
			{name: "is cut off and restarts", deaf: true, mute: true, stops: true, comesBack: true},
		} {
			for relay := range 2 {
				t.Run(fmt.Sprint(kind, "/", fate.name, "/relay ", relay), func(t *testing.T) {
					l := clockedHomeLayout("aaabc", 0)
					l.Spaces[0].Transactions, l.KeptVotes = kind == "transactions", 1000
					l.compare(t, t, func(s homeTrial) { s.retryAfterAStop(kind == "update", relay, fate) })
				})
			}
		}
	}
}

func (s homeTrial) retryAfterAStop(conditional bool, relay int, fate afterAStop) {
	const name, ttl, tagRange = "lock", time.Hour, 500 * ms
	s.spaces.spaceOf[name] = "plaza"
	s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
	home := s.where("a")
	p, first, second := home[0].proc, home[relay].proc, home[2].proc
	put := func(ttl time.Duration) node.Request {
		value := text(ttl.String())
		if conditional {
			return node.Request{Op: node.Update, Name: name, Value: value, Update: &update.Update{Action: update.Put, Value: value, TTL: ttl}}
		}
		return node.Request{Op: node.Write, Name: name, Value: value, Attempt: register.Attempt{TTL: ttl}}
	}
	s.require(s.ask(p, put(0)).Status == register.OK, "the first put fails") // which makes p any sequencer

	s.stopClocks(p)
	req, began := put(ttl), uint64(0)
	p.run(func() {
		s.loses = func(k *packet) bool { return fate.deaf && k.to == p.id || fate.mute && k.from == p }
		first.run(func() {
			began, req.Timeout = s.trueTime(), 3*time.Second
			req.Attempt.ID, req.Attempt.Born = tags.NewWriteID(7, 7), first.Time()
			req.Attempt.Until = req.Attempt.Born + uint64(tagRange.Microseconds())
			first.do(req, func(node.Reply) {})
		})
	})
	s.stepUntil(func() bool { return began != 0 })
	if s.runFor(100 * ms); fate.stops {
		s.stop(p.machine)
	}
	if s.loses = nil; fate.comesBack {
		s.start(p.machine)
	}
	s.runFor(tagRange)

	reply := &node.Reply{Result: register.Result{Status: register.Unknown}}
	for reply.Status != register.OK {
		s.require(s.trueTime() < began+uint64(timing.RetryWindow.Microseconds())/2, "no retry succeeds")
		a := &req.Attempt
		a.From, a.Until = a.Until, max(a.Until, second.Time())+uint64(tagRange.Microseconds())
		reply = s.ask(second, req)
	}
	read := s.ask(second, node.Request{Op: node.Read, Name: name})
	s.require(read.Version.Tag == reply.Version.Tag, "the read doesn't find the put")
	s.expect(read.Version.Value.Expires+uint64(earliness.Microseconds()) >= began+uint64(ttl.Microseconds()), "a retry has succeeded, and will expire early")
}

// changeLapsedLock stops the clocks of a place's sequencer until its lock has fallen due, and then has it put a value if the lock is there.
// The sequencer judges that by what it has cached, so only the answers to its proposal give the stop away.
func changeLapsedLock(t *testing.T, bug reporter, then func(s homeTrial, req node.Request, reply *node.Reply)) {
	l := clockedHomeLayout("aaabc", 0)
	l.Spaces[0].Transactions = true
	l.compare(t, bug, func(s homeTrial) {
		s.spaces.spaceOf["lock"] = "plaza"
		s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
		p := s.where("a")[0].proc
		put := func(condition update.Condition, ttl time.Duration) node.Request {
			u := &update.Update{Action: update.Put, Condition: condition, Value: text("mine"), TTL: ttl, KeepExpiry: ttl == 0}
			return node.Request{Op: node.Update, Name: "lock", Value: u.Value, Update: u}
		}
		s.require(s.ask(p, put(update.IfAbsent, clocksStopFor-earliness-100*ms)).Status == register.OK, "the first put fails")
		req := put(update.IfPresent, 0)
		req.Attempt = register.Attempt{ID: tags.NewWriteID(7, 7), Born: p.Time(), Until: p.Time() + uint64(time.Second.Microseconds())}
		s.stopClocks(p)
		then(s, req, s.ask(p, req))
	})
}

func TestAServerWhoseClocksStoppedShowsNothingOverdueInAPlace(t *testing.T) {
	changeLapsedLock(t, t, func(s homeTrial, _ node.Request, reply *node.Reply) {
		s.expect(reply.Status == register.OK && reply.Verdict == update.ConditionFailed || reply.Misdated, "the put has found a lock whose time was over")
	})
}

func TestARetryInAPlaceFindsNothingThatAStoppedClockKeptAlive(t *testing.T) {
	bug := openbug.Expect(t, "stopped-sequencer-finds-lapsed-object")
	changeLapsedLock(t, bug, func(s homeTrial, req node.Request, _ *node.Reply) {
		other := s.where("a")[1].proc
		s.runFor(time.Second)
		req.Attempt.From, req.Attempt.Until = req.Attempt.Until, other.Time()+uint64(time.Second.Microseconds())
		reply := s.ask(other, req)
		s.expect(reply.Status != register.OK || reply.Verdict != update.Applied, "the retry says that the put has found a lock whose time was over")
	})
}
