package resp

import (
	"errors"
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// The commands that wait for one key are merged: they run on a draft (draft.go), and one request does what they all did.
// journal/merged-commands.md has the reasons.
//
// Invariants:
//   - Every merged command had been received when the request began. They take effect in their order, at its moment.
//   - Only a verdict that nothing has changed leads to another request, so a write in doubt is never followed by a second.

var errMergedRead = fmt.Errorf("%w: it was to take effect with a write whose outcome is unknown", api.ErrUnavailable)

// merged is some commands on one key, as they have run on a draft.
type merged struct {
	calls   []*call
	replies []any
	results [][]draftResult // of each call's requests
	wrote   []bool
	needs   bool         // the first call, or else the one after the last, depends on the key's value
	request *api.Request // nil if they change nothing
	sums    []int64      // of the request's adds, up to each
}

// runMerged answers the first few of the calls, and returns how many. If that is none, nothing has changed.
func runMerged(calls []*call) int {
	first, deadline := calls[0], time.Now().Add(api.DefaultTimeout)
	m := rehearseMost(calls, nil, true)
	insists := m.needs && len(m.calls) == 0 // the first would have to win a race by itself too
	for tries := 0; ; tries++ {
		var res api.Result
		switch {
		case m.request != nil:
			res = frontend.Call(first.session.objects, *m.request)
		case len(m.calls) > 0:
			return m.answer()
		case m.needs:
			res = first.get(first.keys[0])
		default:
			return 0
		}
		seen, err := stateAfter(first, m.request, res)
		if seen == nil {
			return m.end(calls, res, err)
		}
		m.release()
		if m = rehearseMost(calls, seen, first.writes() && tries == 0); len(m.calls) > 0 || !insists || tries == 0 {
			continue
		}
		if time.Now().After(deadline) || first.session.frontend.stopping.Load() {
			first.reply = errContended
			return 1
		}
		m = rehearseMost(calls, seen, true)
	}
}

// stateAfter returns the key's state if a write has changed nothing because of it, or if there was only a read. An absent key has no version.
func stateAfter(c *call, write *api.Request, res api.Result) (*api.Object, error) {
	if errors.Is(res.Err, api.ErrNotANumber) || errors.Is(res.Err, api.ErrOverflow) {
		write, res = nil, c.get(c.keys[0])
	}
	switch failed := errors.Is(res.Err, api.ErrConditionFailed); {
	case failed && res.Found, write == nil && res.Err == nil:
		return &api.Object{Version: res.Version, Value: res.Value, TTL: res.TTL, Expires: res.Expires}, nil
	case failed, errors.Is(res.Err, api.ErrNotFound):
		return &api.Object{}, nil
	}
	return nil, res.Err
}

// end answers the calls for which a request has succeeded, or has failed for good.
func (m *merged) end(all []*call, res api.Result, err error) int {
	if err == nil {
		m.complete(res)
		return m.answer()
	}
	m.release()
	if m.request == nil { // a write may do without the read
		n := 1
		for n < len(all) && !all[n].writes() {
			n++
		}
		m.calls, m.wrote = all[:n], make([]bool, n)
	}
	kind := frontend.Kind(err)
	if kind != api.ErrUnavailable && kind != api.ErrUnknown { // the refusal may not hold for each of them
		for _, c := range m.calls {
			c.alone = true
		}
		return 0
	}
	for i, c := range m.calls {
		if c.reply = err; kind == api.ErrUnknown && !m.wrote[i] {
			c.reply = errMergedRead
		}
	}
	return len(m.calls)
}

func (m *merged) answer() int {
	for i, c := range m.calls {
		if c.reply = m.replies[i]; i > 0 {
			several, _ := c.reply.([]any)
			c.session.pass.ChargeUnsent(c.argBytes() + bytesIn(m.replies[i:i+1]) + bytesIn(several))
		}
	}
	return len(m.calls)
}

func (m *merged) release() {
	for _, c := range m.calls {
		c.release()
	}
}

// complete runs the commands again whose replies needed a total.
func (m *merged) complete(res api.Result) {
	if len(m.sums) == 0 {
		return
	}
	last, known := integer(res.Value)
	totals := make([]int64, 0, 2*len(m.sums))
	for _, sum := range m.sums {
		totals = append(totals, last-m.request.Delta+sum, int64(res.Expires))
	}
	now := m.calls[0].session.frontend.backend.Clock()
	for i, c := range m.calls {
		if reply, again := c.completed(m.results[i], totals, now); again && known {
			m.replies[i] = reply
		} else if again {
			m.replies[i] = errDamagedTotal
		}
	}
}

// rehearseMost takes as many of the calls as one request can stand for. seen is the key's state, if that has been read.
func rehearseMost(calls []*call, seen *api.Object, mayWrite bool) *merged {
	m, most := rehearse(calls, seen, mayWrite)
	for needs := m.needs; most < len(m.calls); m.needs = needs {
		m.release()
		m, most = rehearse(calls[:most], seen, mayWrite)
	}
	return m
}

// rehearse stops after a call that can't be merged. Unless most is all that it has run, nothing else that it returns may be sent.
func rehearse(calls []*call, seen *api.Object, mayWrite bool) (m *merged, most int) {
	m = &merged{}
	if len(calls) == 0 {
		return m, 0
	}
	key := calls[0].keys[0]
	d := &draft{transaction: &transaction{call: calls[0], pinned: map[string]api.Object{}}, keys: map[string]*draftKey{}}
	if seen != nil {
		d.pinned[key] = *seen
	}
	var created, showedExpiry bool
	for i, c := range calls {
		if c.alone || c.layout == keyOfEachPair || !c.session.pass.MayMerge(key) { // an MSET is a transaction
			break
		}
		m.calls, m.results, m.wrote = calls[:i+1], append(m.results, nil), append(m.wrote, false)
		c.drafting = func(req api.Request) api.Result {
			if err := c.session.pass.PermitRequest(req); err != nil {
				return api.Result{Err: err}
			}
			res := d.do(req, !c.writes())
			m.results[i] = append(m.results[i], res)
			m.wrote[i] = m.wrote[i] || res.Err == nil && req.Op != api.Get
			showedExpiry = showedExpiry || req.Op == api.Get && res.add > 0 && !res.ownTTL
			return res.Result
		}
		m.replies, c.drafting = append(m.replies, c.run(c)), nil
		k := d.keys[key]
		if m.needs = d.needs; d.needs || m.replies[i] == errNoRoom || m.wrote[i] && !mayWrite || !m.fold(d, showedExpiry) || m.request != nil && k.exact {
			return m, most
		}
		// A key that came and went within one request might look unchanged to its watchers.
		if created = created || m.wrote[i] && k.exists; !created || k.exists {
			most = i + 1
		}
	}
	for _, s := range d.steps() { // a check comes first
		if s.Op != api.Check {
			m.request = new(s.Request())
		}
	}
	if m.request != nil && len(d.checks) > 0 {
		m.request.If, m.request.Match = d.checks[0].If, d.checks[0].Match
	}
	return m, most
}

// fold takes the draft's latest updates into the request, and reports whether that can stand for them.
// If a command has shown the expiry that an add found, the request must leave that as it is.
func (m *merged) fold(d *draft, showedExpiry bool) bool {
	for _, s := range d.updates {
		r := m.request
		switch {
		case r == nil || r.Op == s.Op && s.Op != api.Add:
			m.request = new(s.Request())
		case s.Op == api.Add && (r.Op == api.Add || r.Op == api.Expire && r.TTL > 0):
			sum := r.Delta + s.Delta
			if sum > r.Delta != (s.Delta > 0) {
				return false
			}
			r.Op, r.Delta, r.Lowest, r.Highest = api.Add, sum, min(r.Lowest, r.Delta), max(r.Highest, r.Delta)
		case s.Op == api.Expire && s.TTL > 0 && r.Op == api.Add && !showedExpiry:
			r.TTL, r.ExpiresBy = s.TTL, s.ExpiresBy
		default:
			return false
		}
		if s.Op == api.Add {
			m.sums = append(m.sums, m.request.Delta)
		}
	}
	d.updates = d.updates[:0]
	return true
}
