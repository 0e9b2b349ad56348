package turns

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// clients share what they have seen. Object 0 is a counter.
type clients struct {
	history []history.Op
	open    []*call
	instant int64 // counts beginnings and ends, which is stricter than the time
	lastID  uint64

	seen   []sighting        // by object, the latest
	values map[string]uint64 // by object and version
	kept   []keptResult      // by callers that don't borrow
}

// sighting is a value's id, and the version that came with it.
type sighting struct {
	value   uint64
	version api.Version
}

type keptResult struct{ given, clone []byte }

type call struct {
	history.Op
	at    *server
	req   api.Request
	known sighting
	then  func(history.Outcome)
}

func (w *world) startClients() {
	w.seen, w.values = make([]sighting, 1+w.Objects), map[string]uint64{}
	for range w.Clients {
		w.client()
	}
}

// client makes one call after another while the storm lasts. Some come in crowds, and so meet in one turn or overlap.
func (w *world) client() {
	next := func(history.Outcome) { w.after(ms+w.spell(w.Think), w.client) }
	if !w.stormy {
		return
	} else if len(w.running()) == 0 {
		next(history.Unavailable)
		return
	}
	s, object := oneOf(w, w.running()...), w.IntN(len(w.seen))
	if !s.node.Status().Ready() && w.chance(950) { // it would refuse at once
		next(history.Unavailable)
		return
	}
	for w.chance(300) {
		other := oneOf(w, object, w.IntN(len(w.seen)))
		w.after(oneOf(w, 0, w.spell(4*w.Latency)), func() { w.call(s, other, w.drawKind(other), func(history.Outcome) {}) })
	}
	w.call(s, object, w.drawKind(object), next)
}

func (w *world) drawKind(object int) history.Kind {
	switch {
	case w.IntN(w.ReadWeight+5) >= 5:
		return history.Get
	case object == 0:
		return history.Add
	case len(w.seen[object].version) > 0 && w.chance(200):
		return history.Swap
	}
	return oneOf(w, history.Put, history.Put, history.Put, history.Put, history.Delete, history.Create)
}

func (w *world) call(s *server, object int, kind history.Kind, then func(history.Outcome)) {
	if s.dead {
		then(history.Unavailable)
		return
	}
	w.instant++
	w.lastID++
	c := &call{at: s, known: w.seen[object], then: then, Op: history.Op{Start: w.instant, Object: uint64(object), Kind: kind, Client: uint32(w.lastID)}}
	c.req = api.Request{Op: api.Put, Name: fmt.Sprint("k", object), Borrow: w.chance(800), Timeout: oneOf(w, 300*ms, 2*time.Second, 5*time.Second)}
	if w.Space && object%2 == 1 {
		c.req.Name = space.Qualify(otherSpace, c.req.Name)
	}
	switch kind {
	case history.Get:
		if c.req.Op = api.Get; w.chance(300) {
			c.req.Known = c.known.version
		}
	case history.Delete:
		c.req.Op = api.Delete
	case history.Add:
		c.Base = 1 + w.Uint64N(1<<44)
		c.req.Op, c.req.Delta = api.Add, int64(c.Base)
	case history.Swap:
		c.req.If, c.req.Match, c.Base = api.IfVersion, c.known.version, c.known.value
	case history.Create:
		c.req.If = api.IfAbsent
	}
	if c.req.Op == api.Put {
		c.Value, c.req.Value = w.lastID, valueOf(w.lastID)
		c.req.Sum = api.Checksum(c.req.Value)
	}
	if c.req.Op != api.Get && w.chance(500) { // as a native client's first attempt
		c.req.Retry = api.Retry{Born: s.Time(), Until: s.Time() + 600_000}
		binary.BigEndian.PutUint64(c.req.Retry.ID[:], w.lastID)
	}
	w.open = append(w.open, c)
	w.logf("%v is asked: %v", s, c.Op)
	s.engine.Do(c.req, func(r api.Result) { w.answered(c, r) })
	clear(c.req.Value) // it was only lent
}

// valueOf makes values of many sizes, in which every byte follows from the id.
func valueOf(id uint64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, id), 1+int(id*7919%5)*int(id%3)*40)
}

func idOf(c *call, value []byte) uint64 {
	if c.Object == 0 {
		if total, err := strconv.ParseUint(string(value), 10, 63); err == nil {
			return total
		}
	} else if len(value) >= 8 && bytes.Equal(value, valueOf(binary.BigEndian.Uint64(value))) {
		return binary.BigEndian.Uint64(value)
	}
	return history.Corrupt
}

func (w *world) answered(c *call, r api.Result) {
	outcome := history.OK
	switch failed := errors.Is(r.Err, api.ErrConditionFailed); {
	case r.Unchanged && r.Err == nil && len(c.req.Known) > 0:
		w.mark("unchanged")
		c.Value = c.known.value
	case r.Err == nil && (c.Kind == history.Get || c.Kind == history.Add):
		c.Value = idOf(c, r.Value)
	case r.Err == nil:
	case failed && r.Found:
		outcome, c.Value = history.Conflict, idOf(c, r.Value)
	case failed, errors.Is(r.Err, api.ErrNotFound):
		outcome = history.NotFound
	case errors.Is(r.Err, api.ErrUnavailable):
		outcome = history.Unavailable
	case errors.Is(r.Err, api.ErrUnknown) && c.Kind != history.Get:
		outcome = history.Unknown
	default:
		w.failf("%v ends with an error of the wrong kind: %w", c.Op, r.Err)
	}
	if (outcome == history.OK || outcome == history.Conflict) && c.Kind != history.Delete && len(r.Version) > 0 {
		w.noteVersion(c, bytes.Clone(r.Version))
	}
	if !c.req.Borrow {
		w.kept = append(w.kept, keptResult{r.Value, bytes.Clone(r.Value)}, keptResult{r.Version, bytes.Clone(r.Version)})
	}
	w.end(c, outcome)
}

func (w *world) noteVersion(c *call, version api.Version) {
	key := c.req.Name + " " + string(version)
	if other, known := w.values[key]; known && other != c.Value {
		w.failf("%v is given the version of value %#x", c.Op, other)
	}
	w.values[key], w.seen[c.Object] = c.Value, sighting{c.Value, version}
}

func (w *world) end(c *call, outcome history.Outcome) {
	if !slices.Contains(w.open, c) {
		w.failf("%v ends twice", c.Op)
	}
	w.open = slices.DeleteFunc(w.open, func(other *call) bool { return other == c })
	w.instant++
	c.End, c.Outcome = w.instant, outcome
	w.logf("%v answers: %v", c.at, c.Op)
	w.mark(c.Kind.String() + " " + outcome.String())
	w.history = append(w.history, c.Op)
	c.then(outcome)
}

func (w *world) abandonCalls(s *server) {
	for _, c := range slices.Clone(w.open) {
		if c.at == s && c.Kind == history.Get {
			w.end(c, history.Unavailable)
		} else if c.at == s {
			w.end(c, history.Unknown)
		}
	}
}

// readBack turns a lost write into a violation.
func (w *world) readBack() {
	for object := range w.seen {
		w.insist(fmt.Sprint("a read of k", object), func(s *server, then func(bool)) {
			w.call(s, object, history.Get, func(o history.Outcome) { then(o != history.Unavailable) })
		})
	}
	if w.Transactions {
		w.insist("a snapshot", w.snapshot)
	}
}

// insist tries at one server after another, until one succeeds.
func (w *world) insist(what string, try func(s *server, then func(ok bool))) {
	done, trying := false, false
	w.await(what, func() bool {
		if !done && !trying {
			trying = true
			try(oneOf(w, w.running()...), func(ok bool) { done, trying = ok, false })
		}
		return done
	})
}

func (w *world) checkHistory() {
	if err := history.Check(history.History{Ops: w.history}, history.Options{}).Err(); err != nil {
		w.failf("%w", err)
	}
	for _, k := range w.kept {
		if !bytes.Equal(k.given, k.clone) {
			w.failf("a result has changed since it was given to a caller that does not borrow")
		}
	}
	for _, s := range w.running() {
		if underWay, _ := s.engine.Calls(); underWay != 0 {
			w.failf("%v counts %d calls, and none is under way", s, underWay)
		}
	}
}
