package resp

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// errWatchBroken ends a transaction that has changed nothing, because a watched key has changed.
var errWatchBroken = errors.New("a watched key has changed")

// part is one command of a transaction.
type part struct {
	command
	name string
	args [][]byte
	keys []string // qualified

	results []draftResult // of its requests, in the latest draft
}

// transaction runs commands on one place at one moment. They are the ordinary commands, but their requests go to a draft,
// whose steps are then committed. If a step fails, nothing has changed, and they run again on what is there now.
// journal/transactions-everywhere.md has the reasons.
type transaction struct {
	call    *call
	parts   []part
	watched []api.Step // checks whose failure ends it

	pinned  map[string]api.Object // the keys whose values the commands need, as last read
	atOnce  bool                  // those are from one snapshot
	existed map[string]bool       // as last seen, for keys of which they need no more than that

	lost  string // the key that a rival has last changed first
	leave func() // see rivals; nil until it has joined a line
}

// joinLine is for a transaction that is about to read its keys. One that only reads waits for nobody, and so delays nobody.
func (t *transaction) joinLine(deadline time.Time) {
	if t.leave == nil && slices.ContainsFunc(t.parts, func(p part) bool { return p.writes() }) {
		t.leave = t.call.session.frontend.rivals.join(maps.Keys(t.pinned), t.lost, deadline)
	}
}

func (t *transaction) leaveLine() {
	if t.leave != nil {
		t.leave()
	}
}

// transact returns the parts' replies. Unless its error is ErrUnknown, it has then changed nothing.
func (c *call) transact(parts []part, watched []api.Step) ([]any, error) {
	own := c.inner()
	defer func() { c.held.Add(own.held.Load()) }()
	t := &transaction{call: own, parts: parts, watched: watched, pinned: map[string]api.Object{}, existed: map[string]bool{}}
	deadline := time.Now().Add(api.DefaultTimeout)
	defer t.leaveLine()
	for {
		d := &draft{transaction: t, keys: map[string]*draftKey{}}
		replies, err := t.rehearse(d)
		steps := d.steps()
		switch {
		case err != nil:
			return nil, err
		case d.needs:
		case len(steps) > api.MaxTransactionSteps && len(d.updates) > 0:
			for _, s := range d.updates {
				t.pinned[s.Name] = api.Object{}
			}
		case len(steps) == 0 || t.atOnce && len(watched)+len(d.guessed) == 0 && onlyChecks(steps):
			return replies, nil // it took effect at the snapshot
		default:
			res := frontend.Call(c.session.objects, api.Transaction(api.Commit, steps))
			if res.Err == nil {
				return t.complete(replies, res.Receipt.Totals), nil
			} else if err := t.learn(steps, d.guessed, res); err != nil {
				return nil, err
			}
		}
		own.release()
		if t.joinLine(deadline); time.Now().After(deadline) || t.lost != "" && c.session.frontend.stopping.Load() {
			return nil, errContended
		}
		if err := t.read(d.guessed); err != nil {
			return nil, err
		}
	}
}

func onlyChecks(steps []api.Step) bool {
	return !slices.ContainsFunc(steps, func(s api.Step) bool { return s.Op != api.Check })
}

func (t *transaction) clock() uint64 { return t.call.session.frontend.backend.Clock() }

// inner returns a call that works on c's behalf, and counts the memory that it holds apart.
func (c *call) inner() *call { return &call{session: c.session, oldest: c.oldest} }

func (t *transaction) callFor(p *part, servers func(api.Request) api.Result) *call {
	c := t.call.inner()
	c.command, c.name, c.args, c.keys, c.drafting = p.command, p.name, p.args, p.keys, servers
	return c
}

// rehearse runs the commands on a draft. An error that Redis would give is that command's reply, and the others go on. Any other stops them all.
func (t *transaction) rehearse(d *draft) ([]any, error) {
	replies := make([]any, len(t.parts))
	for i := range t.parts {
		p := &t.parts[i]
		p.results = nil
		c := t.callFor(p, func(req api.Request) api.Result {
			res := d.do(req, !p.writes())
			p.results = append(p.results, res)
			return res.Result
		})
		replies[i] = p.run(c)
		t.call.held.Add(c.held.Load())
		if err, _ := replies[i].(error); err == errTooLarge || err != nil && frontend.Kind(err) != api.ErrInvalid {
			return nil, err
		}
	}
	return replies, nil
}

// complete runs the commands again whose replies needed the totals.
func (t *transaction) complete(replies []any, totals []int64) []any {
	now := t.clock()
	for i, p := range t.parts {
		if reply, again := t.callFor(&p, nil).completed(p.results, totals, now); again {
			replies[i] = reply
		}
	}
	return replies
}

// completed runs a command again on the results that a draft gave it, if any of those lacked a total.
func (c *call) completed(results []draftResult, totals []int64, now uint64) (reply any, again bool) {
	if !slices.ContainsFunc(results, func(r draftResult) bool { return r.add > 0 }) {
		return nil, false
	}
	c.prepaid, c.drafting = true, func(api.Request) (res api.Result) {
		res, results = results[0].completed(totals, now), results[1:]
		return res
	}
	return c.run(c), true
}

// learn returns nil if a commit that has failed is worth another draft.
func (t *transaction) learn(steps []api.Step, guessed []string, res api.Result) error {
	switch {
	case errors.Is(res.Err, api.ErrUnknown) && onlyChecks(steps):
		return fmt.Errorf("%w: the keys' servers did not answer in time", api.ErrUnavailable)
	case errors.Is(res.Err, api.ErrFull) && len(t.unseen(guessed)) > 0: // only a wrong guess may have needed the room
		return nil
	case !res.StepFailed():
		return res.Err
	case res.Receipt.Failed < len(t.watched):
		return errWatchBroken
	}
	failed := steps[res.Receipt.Failed]
	if failed.Op != api.Add {
		if _, pinned := t.pinned[failed.Name]; pinned {
			t.lost = failed.Name
		}
		t.existed[failed.Name] = res.Found
		return nil
	}
	t.pinned[failed.Name] = api.Object{}
	return t.pinFailingCounters(steps[res.Receipt.Failed:])
}

// pinFailingCounters finds the other adds that would fail, since a commit tells only of the first.
func (t *transaction) pinFailingCounters(steps []api.Step) error {
	adds := map[string]api.Request{}
	for _, s := range steps {
		if _, pinned := t.pinned[s.Name]; s.Op == api.Add && !pinned {
			adds[s.Name] = s.Request()
		}
	}
	return t.getEach(slices.Collect(maps.Keys(adds)), func(o api.Object) error {
		if k := (draftKey{object: object{exists: o.Version != nil, value: o.Value}}); k.change(adds[o.Name]) != nil {
			t.pinned[o.Name] = api.Object{}
		}
		return nil
	})
}

func (t *transaction) unseen(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, pinned := t.pinned[name]
		_, seen := t.existed[name]
		return pinned || seen
	})
}

// read fetches the pinned keys anew, and looks at the guessed ones that it has yet to see.
func (t *transaction) read(guessed []string) error {
	guessed = t.unseen(guessed)
	var both errgroup.Group
	both.Go(t.readPinned)
	both.Go(func() error {
		return t.getEach(guessed, func(o api.Object) error {
			t.existed[o.Name] = o.Version != nil
			return nil
		})
	})
	return both.Wait()
}

// readPinned reads the keys one by one if they fit in no snapshot. The commit's checks then show that they are of one moment.
func (t *transaction) readPinned() error {
	names := slices.Collect(maps.Keys(t.pinned))
	if len(names) == 0 {
		return nil
	}
	objects, _, err := frontend.Snapshot(t.call.session.objects, names)
	for _, o := range objects {
		t.pinned[o.Name] = o
	}
	if t.atOnce = err == nil; !errors.Is(err, api.ErrTooLarge) {
		return err
	}
	return t.getEach(names, func(o api.Object) error {
		if !t.call.hold(len(o.Value)) {
			return errNoRoom
		}
		t.pinned[o.Name] = o
		return nil
	})
}

// getEach reads the keys together, and calls take for one at a time. An absent one has no version.
func (t *transaction) getEach(names []string, take func(api.Object) error) error {
	var reads errgroup.Group
	var taking sync.Mutex
	for _, name := range names {
		reads.Go(func() error {
			res, o := t.call.get(name), api.Object{Name: name}
			if res.Err == nil {
				o.Version, o.Value, o.TTL, o.Expires = res.Version, res.Value, res.TTL, res.Expires
			} else if !errors.Is(res.Err, api.ErrNotFound) {
				return res.Err
			}
			taking.Lock()
			defer taking.Unlock()
			return take(o)
		})
	}
	return reads.Wait()
}
