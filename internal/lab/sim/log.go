package sim

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// FirstLogSeed begins a range of seeds whose banks also have logs, and adds with bounds. Most transfers there go on to append to their
// place's log, set how much it keeps, trim it or delete it. Readers go through it a page at a time, each at any server, and feeds replay its end.
const FirstLogSeed = 17_000_000_000

func hasLogs(seed uint64) bool { return seed/1e9 == FirstLogSeed/1e9 }

func (o *place) logName() string { return o.prefix + "chat" }

// mayBound gives some adds bounds that lie about where the total would now be.
func (w *world) mayBound(o *place, add update.Step) update.Step {
	if hasLogs(w.seed) && w.stormy && w.chance(200) {
		total, _ := strconv.ParseInt(string(o.latest(add.Name).Value.Data), 10, 64)
		least := total + add.Delta + oneOf[int64](w.dice, -9, -1, 0, 1)
		add.Bounds = update.Bounds{Set: true, Min: least, Max: least + oneOf[int64](w.dice, 0, 1, 1000)}
	}
	return add
}

// drawLogSteps gives each entry a value of its own.
func (w *world) drawLogSteps(c *trade) (steps []update.Step) {
	for i := 0; hasLogs(w.seed) && i < 12 && w.chance(750); i++ {
		s := update.Step{Name: logs.HeadName(c.place.logName()), Writer: fmt.Sprint("trader ", c.number)}
		switch {
		case w.chance(15):
			s.Action = update.DeleteLog
		case w.chance(30):
			s.Action, s.Delta = update.Trim, int64(w.IntN(len(c.place.logAfter(len(c.place.commits)).entries)+3))
		case w.chance(60):
			if s.Action, s.Keep = update.Retain, oneOf[int64](w.dice, 0, 0, 0, 1, 3, 20); w.chance(2 * w.expiring) {
				s.TTL = ms + w.spell(cmp.Or(w.mix.TTL, 2*time.Second))
			}
		default:
			s.Action, s.Value = update.Append, counterValue(int64(c.number<<8+i))
		}
		steps = append(steps, s)
	}
	return steps
}

func (w *world) startLogReaders() {
	for _, o := range w.places {
		for i := 0; hasLogs(w.seed) && i < 2; i++ {
			w.after(w.upTo(200*ms), func() { w.readLog(o, logPosition{LogRange: api.LogRange{After: int64(-i)}}) })
			w.after(w.upTo(200*ms), func() { w.feedLog(o, api.LogState{}) })
		}
	}
}

// withLogReader calls use with a reader at some server. If that server dies before use has called next, the work goes on with retry.
func (w *world) withLogReader(o *place, retry func(), use func(r api.LogReader, next func(func()))) {
	if !w.stormy || !o.judgesLog() {
		return
	}
	over := false
	next := func(f func()) {
		if !over {
			over = true
			w.after(ms+w.spell(w.mix.Storm/8), f)
		}
	}
	w.after(w.mix.Storm/2, func() { next(retry) })
	w.atAServer(func(p *process) {
		do := func(req api.Request, done func(api.Result)) {
			p.inShard(o.shard, func() {
				p.node.DoInShard(o.shard, nodeRead(req), func(r node.Reply) {
					if res := resultOf(r); !p.dead {
						w.after(oneOf(w.dice, 0, 0, w.spell(8*w.mix.Latency)), func() { done(res) })
					}
				})
			})
		}
		use(api.LogReader{Do: do, Name: o.logName(), Left: func() time.Duration { return w.mix.Timeout }}, next)
	})
}

// nodeRead translates a read of a place, as a server does.
func nodeRead(req api.Request) (call node.Request) {
	if r := req.Range; r == nil {
		call = node.SnapshotOf([]string{req.Name})
	} else if call = (node.Request{Op: node.SnapshotPage, Name: req.Name, Prefix: r.Prefix, After: r.After, Limit: r.Limit}); req.Op == api.Replay {
		call.Op, call.Cursor, call.Known.Time = node.Replay, feed.Cursor(r.Cursor), r.Until
	}
	call.Timeout = req.Timeout
	return call
}

func (w *world) readLog(o *place, at logPosition) {
	w.withLogReader(o, func() { w.readLog(o, at) }, func(r api.LogReader, next func(func())) {
		since := len(o.commits)
		if at.Limit = oneOf(w.dice, 0, 0, 1, 3); w.chance(100) {
			at = logPosition{LogRange: api.LogRange{After: oneOf[int64](w.dice, 0, 1, 5), FromEnd: true, Limit: at.Limit}}
		}
		r.Read(at.LogRange, func(page *api.LogPage, err error) {
			if !errors.Is(err, api.ErrUnavailable) && o.judgesLog() {
				at = w.checkLogRead(o, since, at, page, err)
			}
			next(func() { w.readLog(o, at) })
		})
	})
}

func (w *world) feedLog(o *place, at api.LogState) {
	w.withLogReader(o, func() { w.feedLog(o, at) }, func(r api.LogReader, next func(func())) {
		took := func(s api.LogState, entries []api.LogEntry, err error) {
			if err == nil && o.judgesLog() {
				w.checkLogFeed(o, at, s, entries)
				at = s
			}
			next(func() { w.feedLog(o, at) })
		}
		if at.Cursor == (api.Cursor{}) {
			r.State(func(s api.LogState, err error) { took(s, nil, err) })
		} else {
			r.Replay(at, took)
		}
	})
}
