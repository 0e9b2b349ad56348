package sim

import (
	"flag"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

var (
	chainsFirst = flag.Uint64("chains-first", 0, "the first seed of TestChains; with one seed, it is traced")
	chainsSeeds = flag.Uint64("chains-seeds", 300, "how many seeds TestChains runs")
)

// TestChains is a usual seed in which some clients also send chains of puts, adds and swaps. Each chain takes effect in order.
func TestChains(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for i := range *chainsSeeds {
		w := &chainWorld{world: newWorld(*chainsFirst+i, nil)}
		if w.marks = marks; *chainsSeeds == 1 {
			w.trace = os.Stdout
		}
		w.mix = drawMix(w.dice)
		err := w.try(func() {
			w.createCounters()
			w.bootstrap()
			w.repeat(w.mix.Storm/16, func(p *process) { w.sendPuts(p, oneOf(w.dice, w.objects...), new(putChain)) })
			if len(w.counters) > 0 {
				w.repeat(w.mix.Storm/16, func(p *process) { w.sendUpdates(p, oneOf(w.dice, w.counters...), nil) })
			}
			w.storm()
			w.healMajorities()
			w.healAll()
			w.checkHistory()
			w.checkPutChains()
			w.checkUpdateChains()
		})
		if err != nil {
			t.Errorf("seed %d: %v", w.seed, err)
			if *chainsFirst == 0 {
				return
			}
		}
	}
	for _, mark := range []string{"a put and its follower are stored", "a put succeeds with its follower",
		"a followed put is finished by a retry", "a followed put is void", "a chained add is applied", "a chained put if version is applied", "an update fails with its predecessor"} {
		if t.Log(mark, marks[mark]); marks[mark] == 0 && *chainsSeeds > 1 {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

type chainWorld struct {
	*world
	putChains []*putChain
	pairs     [][2]*counterCall // an update, and its follower
}

// goOn continues most chains after a moment, nearly always at the same server.
func (w *chainWorld) goOn(p *process, next func(*process)) {
	w.after(w.spell(3*w.mix.Latency), func() {
		switch {
		case !w.stormy || w.chance(200):
		case p.dead || w.chance(50):
			w.atAnyServer(next)
		default:
			next(p)
		}
	})
}

func (w *chainWorld) sendPuts(p *process, o *object, ch *putChain) {
	c := w.newCall(p, opWrite, o, w.mix.Timeout, nil)
	if ch.puts = append(ch.puts, c); len(ch.puts) == 1 {
		w.putChains = append(w.putChains, ch)
	}
	w.beginRetrying(c, ch)
	w.goOn(p, func(p *process) {
		if !ch.broken && (!c.ended || c.status == register.OK) {
			w.sendPuts(p, o, ch)
		}
	})
}

func (w *chainWorld) sendUpdates(p *process, o *counter, before *counterCall) {
	c := w.newCounterCall(o, oneOf(w.dice, addTo, putIfVersion))
	if before != nil {
		c.req.Update.After, c.req.Update.Version = before.req.Update.ID, register.Tag{}
		w.pairs = append(w.pairs, [2]*counterCall{before, c})
	}
	w.attemptAt(p, c, w.mix.Timeout)
	for w.chance(w.resend) {
		w.after(w.spell(w.mix.Storm), func() { w.attempt(c, w.mix.Timeout) })
	}
	w.goOn(p, func(p *process) { w.sendUpdates(p, o, c) })
}

// checkPutChains requires that every version which a put was stored under, or given, is above all those of the puts before it.
func (w *chainWorld) checkPutChains() {
	versions := map[*call][]register.Tag{}
	for _, o := range w.objects {
		for _, tag := range slices.SortedFunc(maps.Keys(o.stored), register.Tag.Compare) {
			if n := numberOf(o.stored[tag]); n != history.Corrupt && !w.calls[n].isVoid(tag) {
				versions[w.calls[n]] = append(versions[w.calls[n]], tag)
			}
		}
	}
	for _, ch := range w.putChains {
		var top register.Tag
		for _, c := range ch.puts {
			tags, before := versions[c], top
			w.markIf(len(tags) > 0 && !top.IsZero(), "a put and its follower are stored")
			if !c.revealed.IsZero() {
				tags = append(tags, c.revealed)
			}
			for _, tag := range tags {
				if top = top.Max(tag); !before.Less(tag) {
					w.failf("%v has version %v, though a put before it in its chain has %v", c, tag, before)
				}
			}
		}
	}
}

// checkUpdateChains requires that an update is applied only after its predecessor, and a swap only to that one's version.
func (w *chainWorld) checkUpdateChains() {
	for _, pair := range w.pairs { // tell checkCounters which version each swap stood for
		before, c := pair[0], pair[1]
		for tag, v := range c.counter.versions {
			if c.op == putIfVersion && !v.deleted && v.total == c.amount() {
				base := tag
				if base.RMW--; c.counter.leapt(base) && !before.tag.IsZero() {
					base = before.tag
				}
				c.req.Update.Version = base
			}
		}
	}
	w.checkCounters()
	for _, pair := range w.pairs {
		before, c := pair[0], pair[1]
		w.markIf(before.refused && c.refused, "an update fails with its predecessor")
		if c.tag.IsZero() {
			continue
		}
		w.mark("a chained " + counterOpNames[c.op] + " is applied")
		if before.refused || !before.tag.Less(c.tag) {
			w.failf("%v made %v, though %v before it was not applied by then", c, c.tag, before)
		}
		baseTag := c.req.Update.Version
		if base := c.counter.versions[baseTag]; c.op == putIfVersion && before.tag != baseTag && (!before.tag.IsZero() || baseTag.RMW == 0 || base != nil && base.by != nil) {
			w.failf("%v replaced %v, which %v did not make", c, baseTag, before)
		}
	}
}

// The first put of a chain is held up in the network until its client has had all its answers.
func TestALateFirstPutStaysBeforeItsFollower(t *testing.T) {
	for _, transactions := range []bool{false, true} {
		m := plain
		m.Spaces = []space.Space{{Name: "s0", Shards: 1, Transactions: transactions}}
		playWith(t, m, func(s scene) {
			s.createSpaces()
			p, name := s.listener(1), space.Qualify("s0", "pose")
			want := func(status register.Status, what string, req node.Request) (reply node.Reply) {
				ended := false
				req.Name, req.Timeout = name, 5*time.Second
				p.run(func() { p.do(req, func(r node.Reply) { reply, ended = r, true }) })
				if s.awaitDone(callLimit, what, func() bool { return ended }); reply.Status != status && (status != register.Unavailable || reply.Status < register.Expired) {
					s.failf("with transactions=%v, %s ends as %s", transactions, what, statusNames[reply.Status])
				}
				return reply
			}
			put := func(seq uint64) node.Request {
				a := register.Attempt{ID: tags.NewWriteID(1, seq), Born: p.Time(), Until: p.Time() + 1e6}
				return node.Request{Op: node.Write, Value: counterValue(int64(seq)), Attempt: a, Link: node.Link{ID: tags.NewWriteID(2, seq)}}
			}
			retry := func(req node.Request, followed bool) node.Request {
				a := &req.Attempt
				a.From, a.Until, a.Followed = a.Until, a.Until+1e6, followed
				return req
			}
			first, refused, lost := put(1), put(2), put(3)
			refused.Link.After, refused.Link.AfterBorn = first.Link.ID, first.Attempt.Born
			want(register.Unavailable, "a follower that comes first", refused)
			last := want(register.OK, "the last put's retry", retry(lost, false))
			want(register.Void, "the first put's retry", retry(first, true))
			want(register.Unavailable, "the first put's late attempt", first)
			if read := want(register.OK, "a read", node.Request{Op: node.Read}); read.Version.Tag != last.Version.Tag {
				s.failf("the object is at %v, and the last put made %v", read.Version.Tag, last.Version.Tag)
			}
		})
	}
}

// An overloaded relay refuses a follower's first attempt, and nothing else, until the overload is over.
func TestAnOverloadedRelayRefusesFollowers(t *testing.T) {
	for _, op := range []node.Op{node.Write, node.Update} {
		play(t, func(s scene) {
			p, seq := s.listener(1), uint64(0)
			want := func(status register.Status, what string, req node.Request) node.Request {
				var reply *node.Reply
				p.run(func() { p.do(req, func(r node.Reply) { reply = &r }) })
				if s.awaitDone(callLimit, what, func() bool { return reply != nil }); reply.Status != status {
					s.failf("with op %d, %s ends as %s", op, what, statusNames[reply.Status])
				}
				return req
			}
			following := func(before node.Request) node.Request {
				seq++
				a := register.Attempt{ID: tags.NewWriteID(1, seq), Born: p.Time(), Until: p.Time() + 1e6}
				req := node.Request{Op: op, Name: "n", Attempt: a, Timeout: 5 * time.Second}
				link := node.Link{ID: a.ID, After: before.Attempt.ID, AfterBorn: before.Attempt.Born}
				if op == node.Write {
					req.Value, req.Link = counterValue(int64(seq)), link
				} else {
					id := register.Tag{Time: a.Born, Boot: a.ID.Boot, Seq: a.ID.Seq}
					req.Update = &update.Update{ID: id, After: link.Predecessor(), Action: update.Add, Delta: 1}
				}
				return req
			}
			last := want(register.OK, "a first write", following(node.Request{}))
			want(register.OK, "a follower before the overload", following(last))

			p.busyUntil = s.now + 2*timing.Queued
			last = want(register.OK, "a write that has to queue", following(node.Request{}))
			want(register.Unavailable, "a follower in the overload", following(last))
			retry := following(last)
			retry.Attempt.From, retry.Attempt.Until = retry.Attempt.Until, retry.Attempt.Until+1e6
			want(register.OK, "a follower's retry in the overload", retry)
			want(register.OK, "a first write in the overload", following(node.Request{}))

			s.runFor(timing.Recent)
			last = want(register.OK, "a first write afterwards", following(node.Request{}))
			want(register.OK, "a follower afterwards", following(last))
		})
	}
}

// The failed put's client will retry it, under a tag that would be above its follower's.
func TestARelayRefusesTheFollowerOfAFailedPut(t *testing.T) {
	play(t, func(s scene) {
		p := s.listener(1)
		put := func(seq, after uint64) register.Status {
			a := register.Attempt{ID: tags.NewWriteID(1, seq), Born: p.Time(), Until: p.Time() + 1e6}
			req := node.Request{Op: node.Write, Name: "n", Value: counterValue(int64(seq)), Attempt: a, Timeout: 5 * time.Second}
			req.Link = node.Link{ID: a.ID, After: tags.NewWriteID(1, after)}
			var reply *node.Reply
			p.run(func() { p.do(req, func(r node.Reply) { reply = &r }) })
			s.awaitDone(callLimit, "a put", func() bool { return reply != nil })
			return reply.Status
		}
		if put(2, 1) == register.OK {
			s.failf("the follower of a put that never came succeeds")
		}
		if put(3, 2) == register.OK {
			s.failf("the follower of a failed put succeeds")
		}
	})
}
