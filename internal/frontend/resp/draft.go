package resp

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/theseus-mem/theseus/internal/api"
)

// draft is one try at a transaction. It stands in for the servers while the commands run, and turns their requests into steps.
//
// Invariant: if those steps are applied, each result that it has given is what the request would have had at that moment.
// It requires as little as it can of the keys, so rivals make it fail only if a command has read what they change.
type draft struct {
	*transaction
	keys    map[string]*draftKey
	order   []string   // of keys
	checks  []api.Step // what it takes the keys to be at its start
	guessed []string   // the keys of those that are guesses
	updates []api.Step // of keys whose values it doesn't know
	adds    int        // among the updates
	needs   bool       // a command has read a key that wasn't pinned, so the results mean nothing
}

// draftKey is what a draft knows of a key, after the requests so far.
type draftKey struct {
	object
	judged bool // exists is known
	exact  bool // so is the rest
	add    int  // if not: the number, from 1, of the add that made its value, or zero

	newValue, newTTL bool   // no update has these changes
	ownTTL           bool   // the draft has set the time to live since that add
	expiresBy        uint64 // as in a Request
}

// draftResult is the result of a request. If it names an add, only the servers can complete it.
type draftResult struct {
	api.Result
	add    int
	ownTTL bool
}

// anyVersion is that of every object in a draft, where nobody comes between a read and a write.
var anyVersion = api.Version{0}

// longestTotal stands for a total until it is known, so that room is held for the reply.
var longestTotal = []byte("-9223372036854775808")

func (d *draft) key(name string) *draftKey {
	k := d.keys[name]
	if k != nil {
		return k
	}
	k = &draftKey{}
	d.keys[name], d.order = k, append(d.order, name)
	seen, pinned := d.pinned[name]
	if pinned {
		k.object, k.judged, k.exact = object{seen.Version != nil, seen.Value, seen.TTL, seen.Expires}, true, true
	}
	switch i := slices.IndexFunc(d.watched, func(s api.Step) bool { return s.Name == name }); {
	case i >= 0 && !pinned:
		k.judge(d.watched[i].If == api.IfVersion)
	case i < 0 && pinned:
		d.checks = append(d.checks, unchanged(name, seen.Version))
	}
	return k
}

// unchanged requires a key to have a version, or with none to be absent.
func unchanged(name string, version api.Version) api.Step {
	if version == nil {
		return api.Step{Op: api.Check, Name: name, If: api.IfAbsent}
	}
	return api.Step{Op: api.Check, Name: name, If: api.IfVersion, Match: version}
}

func (k *draftKey) judge(exists bool) { k.exists, k.judged, k.exact = exists, true, !exists }

// do takes a command's request. If mayWait is set, no later request depends on what a get finds.
func (d *draft) do(req api.Request, mayWait bool) draftResult {
	k := d.key(req.Name)
	if req.Op == api.Get {
		if !k.exact && (k.add == 0 || !mayWait) {
			d.pinned[req.Name], d.needs = api.Object{}, true
		}
		return k.read()
	}
	if conditional, wanted := req.If != api.Always || req.Op == api.Expire, req.If != api.IfAbsent; conditional {
		if !k.judged {
			d.guess(req.Name, wanted)
		}
		if k.exists != wanted {
			return draftResult{Result: api.Result{Err: api.ErrConditionFailed, Found: k.exists}}
		} else if req.Op == api.Check {
			return draftResult{}
		}
	}
	if k.exact = k.exact || req.Op == api.Delete || req.Op == api.Put && !req.KeepTTL; !k.exact {
		d.update(req)
	} else if err := k.change(req); err != nil {
		return draftResult{Result: api.Result{Err: err}}
	}
	if req.Op != api.Add && !req.KeepTTL {
		k.ttl, k.expiresBy, k.date, k.ownTTL, k.newTTL = req.TTL, req.ExpiresBy, 0, true, k.exact
		if req.TTL > 0 {
			k.date = cmp.Or(req.ExpiresBy, d.clock()+uint64(req.TTL.Microseconds()))
		}
	}
	if k.exists, k.judged = req.Op != api.Delete, true; req.Op == api.Add {
		return k.read()
	}
	return draftResult{}
}

func (k *draftKey) read() draftResult {
	if !k.exists {
		return draftResult{Result: api.Result{Err: api.ErrNotFound}}
	}
	return draftResult{api.Result{Value: k.value, Version: anyVersion, TTL: k.ttl, Expires: k.date}, k.add, k.ownTTL}
}

// guess decides whether a key exists: as it did when last seen, or else as its command hopes.
func (d *draft) guess(name string, hope bool) {
	exists, seen := d.existed[name]
	check := api.Step{Op: api.Check, Name: name, If: api.IfAbsent}
	if exists = exists || !seen && hope; exists {
		check.If = api.IfPresent
	}
	d.checks, d.guessed = append(d.checks, check), append(d.guessed, name)
	d.keys[name].judge(exists)
}

// update leaves a request to the servers.
func (d *draft) update(req api.Request) {
	d.updates = append(d.updates, api.Step{
		Op: req.Op, Name: req.Name, Value: req.Value, Sum: req.Sum, Delta: req.Delta,
		TTL: req.TTL, KeepTTL: req.KeepTTL, ExpiresBy: req.ExpiresBy, TellsExpiry: req.Op == api.Add,
	})
	switch k := d.keys[req.Name]; req.Op {
	case api.Add:
		d.adds++
		k.add, k.ownTTL, k.value = d.adds, false, longestTotal
	case api.Put:
		k.add = 0
	}
}

// change gives an exact key the value that a request leaves.
func (k *draftKey) change(req api.Request) error {
	if req.Op == api.Add {
		old, ok := integer(k.value)
		total := old + req.Delta
		if k.exists && !ok {
			return api.ErrNotANumber
		} else if total > old != (req.Delta > 0) {
			return api.ErrOverflow
		}
		req.Value = strconv.AppendInt(nil, total, 10)
	}
	if req.Op != api.Expire {
		k.value, k.add, k.newValue = req.Value, 0, true
	}
	return nil
}

// steps has the watches first. An exact key takes one check and one write at most, however many commands it has.
func (d *draft) steps() []api.Step {
	steps := slices.Concat(d.watched, d.checks, d.updates)
	for _, name := range d.order {
		k, s := d.keys[name], api.Step{Op: api.Expire, Name: name}
		if k.newTTL {
			s.TTL, s.ExpiresBy = k.ttl, k.expiresBy
		}
		if !k.exists {
			s.Op = api.Delete
		} else if k.newValue {
			s.Op, s.Value, s.Sum, s.KeepTTL = api.Put, k.value, api.Checksum(k.value), !k.newTTL
		}
		if k.newValue || k.newTTL {
			steps = append(steps, s)
		}
	}
	return steps
}

// completed is the result once the transaction has its totals, two for each add.
func (r draftResult) completed(totals []int64, now uint64) api.Result {
	if r.add == 0 {
		return r.Result
	}
	total, expires := totals[2*r.add-2], uint64(totals[2*r.add-1])
	if r.Value = strconv.AppendInt(nil, total, 10); !r.ownTTL {
		r.TTL, r.Expires = api.TimeLeft(expires, now), expires
	}
	return r.Result
}
