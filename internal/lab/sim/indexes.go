package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// One seed in indexSeeds also has what the watch of a place does: it follows a shard's
// changes, and takes a quorum's index again and again.
const indexSeeds = 4

// indexer is one watch. It moves between servers, and keeps its cursor and its last index.
type indexer struct {
	shard  quorum.Shard
	prefix string
	id     uint64
	cursor feed.Cursor
	known  []register.Entry
}

func (w *world) startIndexers() {
	if w.seed%indexSeeds != 1 {
		return
	}
	for _, o := range w.objects {
		x := &indexer{shard: o.shard, prefix: oneOf(w.dice, "", "k", o.name), id: uint64(1 + o.index)}
		w.indexers = append(w.indexers, x)
		w.repeat(10*w.mix.Latency+20*ms, func(p *process) {
			if !p.paused() {
				w.follow(p, x)
				w.index(p, x, w.mix.Timeout, func(register.Status) {})
			}
		})
	}
}

// indexFromBehind looks for what a client has just been told, from the servers that have an
// older view than the one which told it. The members that they ask are the likeliest to lack it,
// and the answers of those that have it are held up.
func (w *world) indexFromBehind(teller *process, o *object) {
	if len(w.indexers) == 0 || !w.stormy {
		return
	}
	epoch := teller.node.Status().View(o.shard).Epoch()
	w.after(0, func() {
		for _, p := range w.running() {
			if !p.paused() && p.node.Status().Ready() && p.node.Status().View(o.shard).Epoch() < epoch {
				for _, m := range w.machines {
					if m != p.machine && !o.tagOn(m.disk).Less(o.told) {
						w.cut(m, p.machine, 6*w.mix.Latency, true)
					}
				}
				w.index(p, &indexer{shard: o.shard}, w.mix.Timeout, func(register.Status) {})
			}
		}
	})
}

func (w *world) follow(p *process, x *indexer) {
	x.cursor.Follower = x.id
	req := node.Request{Op: node.Follow, Name: x.prefix, Cursor: x.cursor, Timeout: w.mix.Timeout}
	p.run(func() {
		p.node.DoInShard(x.shard, req, func(r node.Reply) {
			if !p.dead && r.Status == register.OK {
				x.cursor = r.Cursor
				w.checkEntries(x, r.Entries)
				w.markIf(!r.Reset && len(r.Entries) > 0, "followed a change")
				for _, v := range r.Readable {
					w.checkReadable(p, x, v)
				}
			}
		})
	})
}

// checkReadable holds a version that a copy has passed on to all that is required of a read's result, except that it may be late.
func (w *world) checkReadable(p *process, x *indexer, v feed.Readable) {
	w.checkEntries(x, []register.Entry{{Name: v.Name, Tag: v.Tag}})
	i := slices.IndexFunc(w.objects, func(o *object) bool { return o.name == v.Name && o.shard == x.shard })
	if i < 0 {
		return
	}
	o := w.objects[i]
	w.mark("followed a value")
	w.noteShown(o, v.Tag)
	if w.checkVersion(p, o, v.Version); !v.Value.Deleted {
		w.checkRevealed(w.calls[numberOf(v.Value)], v.Tag)
	}
	if w.checkOneVersion(v.Tag); o.told.Less(v.Tag) {
		o.told = v.Tag
		w.checkDurable(o)
	}
}

// index requires a quorum's index to have every tag that a client had been told of when
// it began, or a higher one. It may lack an object only if that one's tombstone was collected.
func (w *world) index(p *process, x *indexer, timeout time.Duration, done func(register.Status)) {
	var before []object
	for _, o := range w.objects {
		before = append(before, *o)
	}
	p.run(func() {
		p.indexFrom(x, node.Reply{}, w.now+timeout, func(r node.Reply) {
			if done(r.Status); p.dead || r.Status != register.OK {
				return
			}
			x.known = r.Entries
			w.checkEntries(x, r.Entries)
			w.markIf(p.node.Status().View(x.shard).Joint(), "indexed in a joint view")
			for _, o := range w.objects {
				tag := o.collected
				if i := slices.IndexFunc(r.Entries, func(e register.Entry) bool { return e.Name == o.name }); i >= 0 {
					tag = r.Entries[i].Tag
				}
				if o.shard == x.shard && strings.HasPrefix(o.name, x.prefix) && tag.Less(before[o.index].told) && o.era == before[o.index].era {
					w.failf("%v's index has %s at %v, though it began after a client was told of %v", p, o.name, tag, before[o.index].told)
				}
			}
		})
	})
}

// indexFrom adds the rest of an index to its first pages. An agreed version must be durable when it is reported.
func (p *process) indexFrom(x *indexer, first node.Reply, deadline time.Duration, done func(node.Reply)) {
	after := ""
	if n := len(first.Entries); n > 0 {
		after = first.Entries[n-1].Name
	}
	p.node.Index(x.shard, x.prefix, after, x.known, deadline-p.w.now, func(r node.Reply) {
		for i, e := range r.Entries {
			for _, o := range p.w.objects {
				holds := func(id quorum.ServerID) bool { return !o.tagOn(p.w.disks[id]).Less(e.Tag) }
				if !p.dead && o.name == e.Name && r.Agreed[i] && !p.w.chains[o.shard].installed.Majority(holds) {
					p.w.failf("%v's index calls %s agreed at %v, which no majority has synced", p, o.name, e.Tag)
				}
				if !p.dead && o.name == e.Name && r.Agreed[i] && e.Deleted {
					p.w.noteShown(o, e.Tag)
				}
			}
		}
		if r.Entries = slices.Concat(first.Entries, r.Entries); r.More && !p.dead {
			p.w.after(0, func() { p.run(func() { p.indexFrom(x, r, deadline, done) }) })
		} else {
			done(r)
		}
	})
}

func (w *world) checkEntries(x *indexer, entries []register.Entry) {
	for _, e := range entries {
		if !strings.HasPrefix(e.Name, x.prefix) || register.Reserved(e.Name) || e.Tag.IsZero() {
			w.failf("the entries under %q include %q at %v", x.prefix, e.Name, e.Tag)
		}
	}
}

// indexEverywhere requires progress once the majorities are healthy.
func (w *world) indexEverywhere() {
	procs := w.readyServers()
	if len(procs) == 0 {
		return
	}
	for _, x := range w.indexers {
		p, waiting := oneOf(w.dice, procs...), "an index has outlived its timeout"
		w.index(p, x, callLimit, func(status register.Status) {
			if waiting = ""; status != register.OK {
				w.failf("no progress: an index at %v fails with a majority healthy", p)
			}
		})
		w.await(2*callLimit, func() string { return waiting })
	}
}
