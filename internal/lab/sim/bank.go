package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Some seeds also have sequenced places. Each has accounts whose sum is zero, items that come and go, and
// numbered names. Traders make every kind of call on them, and send each change again as the counters' clients do.

// FirstBankSeed begins a range in which every seed has them, for soaks and planted bugs.
const FirstBankSeed = 7_000_000_000

func hasBank(seed uint64) bool { return seed%11 == 5 || seed/1e9 == FirstBankSeed/1e9 || hasLogs(seed) }

type tradeKind int

const (
	transfer tradeKind = iota
	checkedTransfer
	swapItems
	appendEntry
	putItem
	deleteItem
	updateItem
	readItem
	awaitItem
	audit
	auditWhole
	listPlace
	indexPlace
	tradeKinds
)

var tradeNames = [...]string{"transfer", "checked transfer", "swap", "append", "put", "delete", "update", "read", "await", "snapshot", "whole snapshot", "list", "index"}

type bank struct {
	places       []*place
	trades       []*trade
	tradeWeights [tradeKinds]int
	tradeAgain   perMille
	expiring     perMille // puts that have a time to live
	lull         perMille // calls after which a place is left alone, so that it retires
}

// trade is one call on a place, with all its attempts.
type trade struct {
	number int
	kind   tradeKind
	place  *place
	req    node.Request
	steps  []update.Step // what it asks for, if it is a change
	names  []string      // that it reads
	since  int           // how many commits were chosen when it began
	began  uint64        // the true time then

	open      int
	succeeded bool
	timeHint  uint64
	refused   bool // it has been reported as not applied
	spansEras bool
	flushed   bool
	flushedAt int // how many commits were chosen by then
	made      *chosenCommit
}

func (c *trade) String() string {
	return fmt.Sprintf("trade %d (%s %q)", c.number, tradeNames[c.kind], c.req.Name)
}

func (w *world) drawBank() {
	w.mix.Objects = min(w.mix.Objects, 2)
	w.mix.Spaces = []space.Space{{Name: "bank", Shards: 1, Transactions: true}}
	for kind := range w.tradeWeights {
		w.tradeWeights[kind] = oneOf(w.dice, 0, 1, 1, 4)
	}
	w.tradeWeights[oneOf(w.dice, transfer, transfer, checkedTransfer, swapItems)] += 6
	if w.tradeWeights[audit] += 3; hasLogs(w.seed) {
		w.tradeWeights[transfer] += 12
		w.mix.CopyRate = max(w.mix.CopyRate, slowCopies) // a log has hundreds of records, and the limits on progress are the same
	}
	w.tradeAgain, w.expiring, w.lull = oneOf[perMille](w.dice, 0, 200, 600), oneOf[perMille](w.dice, 0, 0, 400), oneOf[perMille](w.dice, 0, 0, 100)
	if l := &w.mix.Limits.Place; w.chance(600) {
		for _, limit := range []*int{&l.ProposalBytes, &l.TotalsBytes, &l.CacheBytes, &l.HistoryBytes, &l.PageBytes} {
			*limit = oneOf(w.dice, 1, 150, *limit)
		}
	}
}

// openBank is for a space with transactions that has just been agreed.
func (w *world) openBank(sp *space.Space) {
	for i := range oneOf(w.dice, 1, 1, 2) {
		o := newPlace(fmt.Sprintf("{b%d}", i), quorum.Shard(sp.First))
		for _, name := range append(o.names(), o.prefix, o.prefix+"log") {
			w.spaces.spaceOf[name] = sp.Name
		}
		w.places = append(w.places, o)
	}
	w.startTraders()
}

func (w *world) startTraders() {
	if !w.stormy || len(w.places) == 0 {
		return
	}
	for range oneOf(w.dice, 2, 4, 8) {
		w.after(w.upTo(200*ms), w.trader)
	}
	w.startLogReaders()
	w.repeat(w.mix.HandoverGap, func(p *process) { w.provokeHandover(p, oneOf(w.dice, w.places...).shard) })
	if w.mix.DamageOnRead > 0 {
		w.repeat(time.Second, w.damagePlace)
	}
}

func (w *world) trader() {
	if !w.stormy {
		return
	}
	o := oneOf(w.dice, w.places...)
	for n := oneOf(w.dice, 1, 1, 4); n > 0 && w.now >= o.quietUntil; n-- { // races need calls that overlap
		w.after(w.upTo(4*w.mix.Latency), func() { w.startTrade(o) })
	}
	if w.now >= o.quietUntil && w.chance(w.lull) {
		o.quietUntil = w.now + w.upTo(8*time.Second)
	}
	w.after(w.spell(w.mix.Storm/2), w.trader)
}

func (w *world) startTrade(o *place) {
	c := w.newTrade(o, tradeKind(w.weighted(w.tradeWeights[:])))
	if u := c.req.Update; u != nil && w.tradeAgain == 0 {
		u.ID = register.Tag{} // the server makes the id
	}
	if c.req.Op == node.Write && w.tradeAgain > 0 {
		c.req.Attempt.ID = tags.NewWriteID(2, uint64(c.number))
	}
	w.tryTrade(c, w.mix.Timeout)
	for c.steps != nil && w.chance(w.tradeAgain) {
		w.after(oneOf(w.dice, w.spell(8*w.mix.Latency), w.spell(w.mix.Storm)), func() {
			if c.req.Attempt.Until != 0 && w.chance(300) {
				w.flushTrade(c)
			} else {
				w.tryTrade(c, w.mix.Timeout)
			}
		})
	}
}

func (w *world) newTrade(o *place, kind tradeKind) *trade {
	c := &trade{number: len(w.trades), kind: kind, place: o, since: len(o.commits), began: w.trueTime()}
	w.trades = append(w.trades, c)
	switch c.steps = w.drawSteps(c); kind {
	case putItem, deleteItem:
		s := c.steps[0]
		c.req = node.Request{Op: node.Write, Name: s.Name, Value: s.Value, Attempt: register.Attempt{TTL: s.TTL}}
		c.req.Value.Deleted = kind == deleteItem
	case readItem, awaitItem:
		c.names = []string{oneOf(w.dice, o.names()...)}
		c.req = node.Request{Op: node.Read, Name: c.names[0], Known: oneOf(w.dice, register.Tag{}, o.latest(c.names[0]).Tag)}
		if kind == awaitItem {
			c.req.Op = node.Await
		}
	case audit:
		c.names = oneOf(w.dice, o.accounts, o.names())
		c.req = node.SnapshotOf(c.names)
	case auditWhole, indexPlace:
		c.req = node.Request{Name: o.prefix + oneOf(w.dice, "", "", "a")}
	case listPlace:
		c.req = node.Request{Op: node.Scan, Name: oneOf(w.dice, o.prefix, o.prefix[:len(o.prefix)-1]), Limit: node.MaxScan}
	default:
		u := new(c.steps[0].Update)
		if kind != updateItem {
			u = update.NewTransaction(c.steps)
		}
		u.ID = register.Tag{Boot: 3, Seq: uint64(c.number)}
		c.req = node.Request{Op: node.Update, Name: c.steps[0].Name, Update: u, Value: u.Value}
	}
	return c
}

// drawSteps gives each call an amount of its own, so that a commit with any value shows which call made it.
func (w *world) drawSteps(c *trade) []update.Step {
	o, amount := c.place, int64(c.number+1)
	accounts, items := w.Perm(len(o.accounts)), w.Perm(len(o.items))
	from, to, item, other := o.accounts[accounts[0]], o.accounts[accounts[1]], o.items[items[0]], o.items[items[1]]
	put := update.Update{Action: update.Put, Value: counterValue(amount << 32)}
	if w.chance(w.expiring) {
		put.TTL = ms + w.spell(cmp.Or(w.mix.TTL, 2*time.Second))
	}
	ifUnchanged := func(name string, u update.Update) update.Step {
		if u.Condition, u.Version = update.IfVersion, o.latest(name).Tag; o.latest(name).Value.Deleted {
			u.Condition = update.IfAbsent
		}
		return update.Step{Name: name, Update: u}
	}
	add := func(name string, delta int64) update.Step {
		return update.Step{Name: name, Update: update.Update{Action: update.Add, Delta: delta}}
	}
	remove, check := update.Update{Action: update.Delete}, update.Update{Action: update.Check}
	switch c.kind {
	case transfer:
		return append([]update.Step{w.mayBound(o, add(from, -amount)), w.mayBound(o, add(to, amount))}, w.drawLogSteps(c)...)
	case checkedTransfer:
		watch := ifUnchanged(item, check)
		if watch.Condition == update.IfAbsent && hasLogs(w.seed) { // since the latest snapshot
			watch.Condition, watch.Version = update.IfStillAbsent, register.Tag{Time: o.passed}
		}
		return []update.Step{watch, ifUnchanged(from, check), add(from, -amount), add(to, amount)}
	case swapItems:
		return []update.Step{ifUnchanged(item, remove), {Name: other, Update: put}}
	case appendEntry:
		put.Action = update.PutNext
		return []update.Step{{Name: o.prefix + "log", Update: put, Entries: o.prefix + "e", Keep: 2}}
	case putItem:
		return []update.Step{{Name: item, Update: put}}
	case deleteItem:
		return []update.Step{{Name: item, Update: remove}}
	case updateItem:
		return []update.Step{oneOf(w.dice, w.mayBound(o, add(item, amount)), ifUnchanged(item, put), ifUnchanged(item, remove))}
	}
	return nil
}

func (w *world) atAServer(f func(*process)) {
	w.atOneOf(slices.DeleteFunc(w.running(), func(p *process) bool { return p.paused() || !w.stormy && (p.draining || !p.node.Status().Ready()) }), f)
}

// clientTime is what a client of p dates a call by. A real one waits for a confirmed clock to reach that.
func (w *world) clientTime(p *process) uint64 {
	if now := p.Time(); p.TimeConfirmed() || p.keeper != nil {
		return now
	}
	return w.trueTime()
}

func (w *world) tryTrade(c *trade, timeout time.Duration) {
	w.atAServer(func(p *process) { w.tradeAt(p, c, timeout) })
}

func (w *world) tradeAt(p *process, c *trade, timeout time.Duration) {
	if u := c.req.Update; u != nil && u.ID.Time == 0 && u.ID.Boot != 0 {
		u.ID.Time = w.clientTime(p)
	}
	if a := &c.req.Attempt; a.ID.Boot != 0 && a.Born == 0 {
		a.Born = w.clientTime(p)
		a.Until = a.Born + 1 + uint64(w.mix.TagRange.Microseconds())
	}
	req, o := c.req, c.place
	req.Timeout = timeout
	c.open++
	w.logf(p.machine, "%v begins", c)
	done := func(r node.Reply) {
		if !p.dead {
			c.open--
			w.logf(p.machine, "%v ends: %s verdict=%d", c, describeReply(&r), r.Verdict)
			w.checkTrade(c, r)
		}
	}
	p.inShard(o.shard, func() {
		switch c.kind {
		case auditWhole:
			w.after(0, func() { w.readPlace(p, o, req, done) })
		case indexPlace:
			p.node.Index(o.shard, req.Name, "", nil, timeout, done)
		case listPlace:
			p.node.DoInShard(o.shard, req, done)
		default:
			p.do(req, done)
		}
	})
}

func (p *process) inShard(s quorum.Shard, f func()) {
	p.run(func() { p.withShard(s, callLimit, f) })
}

// readPlace runs an api.PlaceReader, as a watch or a backup would, and gives done what it finds as one page.
func (w *world) readPlace(p *process, o *place, of node.Request, done func(node.Reply)) {
	do := func(req api.Request, done func(api.Result)) {
		call := nodeRead(req)
		p.run(func() {
			p.node.DoInShard(o.shard, call, func(r node.Reply) {
				res := resultOf(r)
				w.markIf(call.Op == node.Replay && len(res.Receipt.Objects) > 0, "a place changes between two pages")
				w.after(0, func() { done(res) })
			})
		})
	}
	api.PlaceReader{Do: do, Name: of.Name, Prefix: of.Name, Timeout: of.Timeout}.Read(func(s *api.PlaceState, err error) {
		if err != nil {
			done(node.Reply{Result: register.Result{Status: register.Unavailable}})
			return
		}
		var objects []update.Commit
		for _, v := range s.ByName() {
			tag, _ := tags.Parse(v.Version)
			objects = append(objects, update.Commit{{Name: v.Name, Version: register.Version{Tag: tag, Value: register.Value{Data: v.Value, Expires: v.Expires}}}})
		}
		done(node.Reply{Result: register.Result{Version: register.Version{Value: update.EncodeCommits(objects)}}, Cursor: feed.Cursor(s.Cursor)})
	})
}

func resultOf(r node.Reply) (res api.Result) {
	res.Receipt = &api.Receipt{Cursor: api.Cursor(r.Cursor), Reset: r.Reset}
	for _, v := range update.DecodeObjects(r.Version.Value.Clone()) {
		res.Receipt.Objects = append(res.Receipt.Objects, api.Object{Name: v.Name, Version: v.Tag.Append(nil), Value: v.Value.Data, Sum: v.Value.Sum, Deleted: v.Value.Deleted, Expires: v.Value.Expires})
	}
	if r.More {
		res.Receipt.After = r.Entries[0].Name
	}
	if r.Status != register.OK {
		res.Err = api.ErrUnavailable
	}
	return res
}

// flushTrade makes sure of a plain write, as its client would once it had given it up.
func (w *world) flushTrade(c *trade) {
	a := c.req.Attempt
	req := node.Request{Op: node.Flush, Name: c.req.Name, Known: register.Tag{Time: a.Until, Boot: a.ID.Boot, Seq: a.ID.Seq}, Attempt: register.Attempt{Born: a.Born}, Timeout: w.mix.Timeout}
	w.atAServer(func(p *process) {
		p.run(func() {
			p.do(req, func(r node.Reply) {
				if !p.dead && r.Status == register.OK && !c.flushed {
					c.flushed, c.flushedAt = true, len(c.place.commits)
					w.mark("a write in a place is withdrawn")
				}
			})
		})
	})
}

// followPlace replays commits from a snapshot on, through any servers, until it is told to start over.
func (w *world) followPlace(o *place, prefix string, cursor feed.Cursor) {
	if !w.stormy {
		return
	}
	w.atAServer(func(p *process) {
		since := len(o.commits)
		p.inShard(o.shard, func() {
			p.node.DoInShard(o.shard, node.Request{Op: node.Replay, Name: prefix, Prefix: prefix, Cursor: cursor, Timeout: w.mix.Timeout}, func(r node.Reply) {
				if w.markIf(r.Reset, "a follower must start over"); p.dead || r.Reset {
					o.followers--
					return
				}
				if r.Status == register.OK {
					w.checkReplay(o, prefix, since, cursor, r)
					cursor = r.Cursor
				}
				w.after(ms+w.spell(8*w.mix.Latency), func() { w.followPlace(o, prefix, cursor) })
			})
		})
	})
}

// damagePlace makes one of p's values unreadable. Each is on a quorum or in a chosen proposal, so it can be repaired.
func (w *world) damagePlace(p *process) {
	name := oneOf(w.dice, oneOf(w.dice, w.places...).names()...)
	if o := p.disk.others[name]; len(o.Value.Data) > 0 && !p.disk.lost && w.canLose(p.id) {
		w.logf(p.machine, "can't read %q at %v", name, o.Tag)
		w.mark("a place's value is damaged")
		o.damaged = true
		p.disk.others[name] = o
		w.scrubLater(p.machine, o.shard, name, o.Tag, w.spell(scrubEvery))
	}
}

// overruleLostProposals is the operator's part, if a proposal with commits can't be read anywhere.
func (w *world) overruleLostProposals() {
	for _, o := range w.places {
		record := update.PlaceProposals + space.PlaceOf(o.prefix)
		members := slices.DeleteFunc(w.running(), func(p *process) bool {
			return int(o.shard) >= p.node.Status().Shards() || !p.node.Status().View(o.shard).Has(p.id)
		})
		lost := func(p *process) bool {
			r := p.disk.others[record]
			readable := func(q *process) bool { return !q.disk.others[record].damaged && !q.disk.others[record].Tag.Less(r.Tag) }
			return r.damaged && len(o.proposed[r.Tag].commits) > 0 && !slices.ContainsFunc(members, readable)
		}
		if o.stopped = slices.ContainsFunc(members, lost); o.stopped && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.keptDown }) {
			w.mark("a place's lost proposal is overruled")
			o.unjudged = true
			w.await(settleLimit, func() string { return w.overrule(o) })
			w.restartPlace(o, w.chains[o.shard].installed.Members)
		}
	}
}

func (w *world) overrule(o *place) string {
	u := &update.Update{Action: update.Put, Condition: update.IfUnreadable}
	for _, id := range w.chains[o.shard].installed.Members {
		u.Version = u.Version.Max(w.disks[id].others[update.PlaceProposals+o.prefix].Tag)
	}
	c := &trade{kind: updateItem, place: o, req: node.Request{Op: node.Update, Name: o.prefix, Update: u}}
	w.tryTrade(c, callLimit)
	w.awaitDone(2*callLimit, c, func() bool { return c.open == 0 })
	if o.stopped = !c.succeeded; o.stopped {
		return fmt.Sprintf("the lost proposal of %q has not been overruled", o.prefix)
	}
	return ""
}

func (w *world) tradeEverywhere() {
	for _, o := range w.places {
		if w.chance(500) { // leave some as the storm left them
			w.requireTrade(o, transfer, 0, 5)
		}
	}
	w.auditEverywhere()
}

func (w *world) auditEverywhere() {
	for _, o := range w.places {
		w.requireTrade(o, oneOf(w.dice, readItem, listPlace, indexPlace), 0, 1)
		w.requireTrade(o, oneOf(w.dice, audit, auditWhole), 0, 1)
	}
}

// requireTrade is requireSuccess for a place.
func (w *world) requireTrade(o *place, kind tradeKind, time uint64, tries int) {
	if o.stopped {
		return
	}
	c := w.newTrade(o, kind)
	if u := c.req.Update; u != nil {
		u.ID.Time = time
	}
	w.tryTrade(c, callLimit)
	w.awaitDone(2*callLimit, c, func() bool { return c.open == 0 })
	if !c.succeeded && c.timeHint != 0 && tries > 1 {
		w.requireTrade(o, kind, c.timeHint, tries-1)
	} else if !c.succeeded && len(w.readyServers()) > 0 {
		w.failf("no progress: %v fails with a majority healthy", c)
	}
}
