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
	longer           time.Duration // for which the losses last
	noReplies        bool          // it hears all but the answers to its requests
}

var fatesAfterAStop = []afterAStop{
	{name: "runs on"},
	{name: "hears nothing and dies", deaf: true, stops: true},
	{name: "is cut off", deaf: true, mute: true},
	{name: "is voted out and returns", deaf: true, mute: true, longer: 1500 * ms},
	{name: "is cut off and restarts", deaf: true, mute: true, stops: true, comesBack: true},
}

func (f afterAStop) loses(p *process) func(*packet) bool {
	return func(k *packet) bool {
		return k.to == p.id && (f.deaf || f.noReplies && is[*node.Reply](k)) || f.mute && k.from == p
	}
}

// meet ends the losses.
func (s homeTrial) meet(f afterAStop, p *process) {
	if s.runFor(f.longer); f.stops {
		s.stop(p.machine)
	}
	if s.loses = nil; f.comesBack {
		s.start(p.machine)
	}
}

// The client never hears how its first attempt has ended, or doesn't understand it, and retries elsewhere.
func TestAServerWhoseClocksStoppedLeavesNoShortLifeToARetry(t *testing.T) {
	for _, kind := range []string{"put", "update", "transactions"} {
		for _, fate := range fatesAfterAStop {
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
		s.loses = fate.loses(p)
		first.run(func() {
			began, req.Timeout = s.trueTime(), 3*time.Second
			req.Attempt.ID, req.Attempt.Born = tags.NewWriteID(7, 7), first.Time()
			req.Attempt.Until = req.Attempt.Born + uint64(tagRange.Microseconds())
			first.do(req, func(node.Reply) {})
		})
	})
	s.stepUntil(func() bool { return began != 0 })
	s.runFor(100 * ms)
	s.meet(fate, p)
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

// changeLapsedLock stops the clocks of a place's sequencer until its lock has fallen due. The script then has it put a value if the lock is there.
// The sequencer judges that by what it has cached, so only the answers to its proposal give the stop away.
// If the others have learned of the lock, they prepare ballots to delete it, and so outbid that proposal.
func changeLapsedLock(t *testing.T, regions string, learned bool, script func(s homeTrial, p *process, req node.Request)) {
	l := clockedHomeLayout(regions, 0)
	l.Spaces[0].Transactions = true
	l.compare(t, t, func(s homeTrial) {
		s.spaces.spaceOf["{p}lock"], s.spaces.spaceOf["{p}other"] = "plaza", "plaza"
		s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
		p := s.where("a")[0].proc
		s.loses = func(k *packet) bool { return !learned && k.to != p.id && isKind(k, update.Accepted) }
		s.require(s.ask(p, putInPlace("{p}lock", update.IfAbsent, clocksStopFor-earliness-100*ms)).Status == register.OK, "the first put fails")
		s.loses = nil
		req := putInPlace("{p}lock", update.IfPresent, 0)
		req.Attempt = register.Attempt{ID: tags.NewWriteID(7, 7), Born: p.Time(), Until: p.Time() + uint64(time.Second.Microseconds())}
		s.stopClocks(p)
		script(s, p, req)
	})
}

func putInPlace(name string, condition update.Condition, ttl time.Duration) node.Request {
	u := &update.Update{Action: update.Put, Condition: condition, Value: text("mine"), TTL: ttl}
	return node.Request{Op: node.Update, Name: name, Value: u.Value, Update: u, Timeout: 3 * time.Second}
}

func TestAServerWhoseClocksStoppedShowsNothingOverdueInAPlace(t *testing.T) {
	for _, learned := range []bool{false, true} {
		changeLapsedLock(t, "aaabc", learned, func(s homeTrial, p *process, req node.Request) {
			req.Update.KeepExpiry = true
			reply := s.ask(p, req)
			s.expect(reply.Status == register.OK && reply.Verdict == update.ConditionFailed, "the put has not found that the lock's time was over")
		})
	}
}

// The members find the offer recent, as they would if they had stopped too. So it is chosen, and only the relay can still tell.
func TestAServerWhoseClocksStoppedOwnsUpIfItsOfferWasAccepted(t *testing.T) {
	for _, dates := range []bool{false, true} {
		changeLapsedLock(t, "aaabc", false, func(s homeTrial, p *process, req node.Request) {
			if req.Update.KeepExpiry = !dates; dates {
				req = putInPlace("{p}other", update.Always, time.Hour)
			}
			p.run(func() {
				s.loses = func(k *packet) bool {
					if _, u := updateIn(k); isKind(k, update.Offer) {
						u.Round = s.trueTime()
					}
					return false
				}
			})
			reply := s.ask(p, req)
			s.require(s.triggered || reply.Status == register.OK, "the put fails with no stop")
			s.expect(!s.triggered || reply.Misdated, "the put isn't said to be misdated")
		})
	}
}

// The first attempt's answer is lost. A put that has nothing to do with any expiry follows it, and so does its proposal.
func TestARetryInAPlaceFindsNothingThatAStoppedClockKeptAlive(t *testing.T) {
	for _, fate := range append(fatesAfterAStop, afterAStop{name: "hears only pongs", noReplies: true}) {
		for _, regions := range []string{"aaabc", "aabc"} {
			for _, c := range []struct{ learned, keepExpiry bool }{{true, true}, {false, true}, {false, false}} {
				t.Run(fmt.Sprint(fate.name, "/", regions, "/", c), func(t *testing.T) {
					changeLapsedLock(t, regions, c.learned, func(s homeTrial, p *process, req node.Request) {
						req.Update.KeepExpiry = c.keepExpiry
						other := s.where("a")[1].proc
						p.run(func() {
							s.loses = fate.loses(p)
							p.do(req, func(node.Reply) {})
							for _, d := range []time.Duration{10 * ms, 300 * ms} {
								s.after(d, func() { p.run(func() { p.do(putInPlace("{p}other", update.Always, 0), func(node.Reply) {}) }) })
							}
						})
						s.stepUntil(func() bool { return !p.paused() })
						s.runFor(400 * ms)
						s.meet(fate, p)
						s.runFor(time.Second)
						req.Attempt.From, req.Attempt.Until = req.Attempt.Until, other.Time()+uint64(time.Second.Microseconds())
						reply := s.ask(other, req)
						s.require(reply.Status == register.OK, "the retry fails")
						s.expect(reply.Verdict == update.ConditionFailed, "the retry says that the put has found a lock whose time was over")
						read := s.ask(other, node.Request{Op: node.Read, Name: req.Name})
						s.expect(read.Status == register.OK && len(read.Version.Value.Data) == 0, "the lock has come back")
					})
				})
			}
		}
	}
}
