package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/wait"
)

// A Client's calls of Update on one name would be each other's rivals. So they go in rounds: one read, then each
// call's function on what the last has left, and one conditional write.
//
// Invariants:
//   - A round's read begins after all of its calls were made.
//   - A call that has ended as unavailable is in no write.

// Every client runs a round like this. Read the object once, after all the round's calls have been made. Give each function what
// the last has left, and send one conditional put. If that loses, back off for at most a sixteenth of the time that any of them has
// left, and run them again. Answer none that has seen another's value until the put has succeeded, and give all but the last a
// version as merged writes get (merge.go). Send no put with the value of a call that has ended. One that ends while the put is
// under way is unknown. After a refusal such as DENIED, give each call a round of its own.
//
// A call that ends after its function has run, and before the put, spoils the round. A backlog always has one that is about to. So
// after that, and until a round leaves no call over, fail as unavailable the calls that have less time left than twice what the
// functions took. Double that margin with each further round that is spoilt.

var errTooLate = fmt.Errorf("%w: the update had too little time left for a round of the object's backlog", ErrUnavailable)

// rounds runs those of one name.
type rounds struct {
	client *Client
	name   string
	margin time.Duration // the time that a call must have left, for its function to be run
}

// updates has the calls that wait for a round, for each name whose rounds are running. Its mutex also guards each call's round.
type updates struct {
	mu      sync.Mutex
	waiting map[string][]*updater
}

// updater is one call of Update.
type updater struct {
	all     *updates
	ctx     context.Context
	end     func()
	limited bool        // its caller has set ctx's deadline
	req     api.Request // with its time to live

	turn    chan state // asks for its function's result
	offered chan error // answers that. Without an error, value is set
	value   []byte
	expires time.Time // of value
	refusal error     // why it writes nothing in this round
	alone   bool      // it must not share a write

	step *roundStep // the request that it waits for, if any
	left bool

	done    chan struct{}
	written Object
	err     error
}

// roundStep is a round's read or write. It goes on for as long as any of its calls waits.
type roundStep struct {
	writes bool
	calls  int
	cancel func()
}

func (c *Client) joinUpdates(ctx context.Context, req api.Request) *updater {
	u := &updater{all: &c.updates, req: req, turn: make(chan state), offered: make(chan error, 1), done: make(chan struct{})}
	deadline, limited := ctx.Deadline()
	u.ctx, u.end = context.WithDeadline(ctx, cmp.Or(deadline, time.Now().Add(defaultUpdateTimeout)))
	u.limited = limited
	c.updates.mu.Lock()
	defer c.updates.mu.Unlock()
	if c.updates.waiting == nil {
		c.updates.waiting = map[string][]*updater{}
	}
	waiting, running := c.updates.waiting[req.Name]
	if c.updates.waiting[req.Name] = append(waiting, u); !running {
		go c.runRounds(req.Name)
	}
	return u
}

func (u *updater) offer(value []byte, err error) {
	if u.value = bytes.Clone(value); err == nil {
		err = api.Request{Op: api.Put, Name: u.req.Name, Value: value}.Validate()
	}
	u.offered <- err
}

// giveUp is for a call whose time is over. The last that waits for a request ends it, and so learns what it has done.
func (u *updater) giveUp() (Object, error) {
	u.all.mu.Lock()
	step := u.step
	if u.left = true; step != nil {
		step.calls--
	}
	last := step != nil && step.calls == 0
	u.all.mu.Unlock()
	if last {
		step.cancel()
		<-u.done
	}
	switch {
	case wait.Closed(u.done):
		return u.written, u.err
	case step != nil && step.writes && u.refusal == nil:
		return Object{}, fmt.Errorf("%w: the write that this update shares hadn't been answered: %w", ErrUnknown, u.ctx.Err())
	}
	return Object{}, u.outOfTime()
}

func (u *updater) outOfTime() error {
	return fmt.Errorf("%w: the update hadn't been written: %w", ErrUnavailable, u.ctx.Err())
}

func (u *updater) finish(written Object, err error) {
	if u.ctx.Err() != nil && errors.Is(err, context.Canceled) && !errors.Is(err, u.ctx.Err()) {
		err = fmt.Errorf("%w (%w)", err, u.ctx.Err())
	}
	u.written, u.err = written, err
	close(u.done)
}

// take returns the calls of the next round, and those that must wait again go first. If there are none, the rounds end.
func (all *updates) take(name string, again []*updater) []*updater {
	all.mu.Lock()
	defer all.mu.Unlock()
	waiting := slices.DeleteFunc(append(again, all.waiting[name]...), func(u *updater) bool { return u.ctx.Err() != nil })
	n := len(waiting)
	if n == 0 {
		delete(all.waiting, name)
		return nil
	} else if waiting[0].alone {
		n = 1
	}
	all.waiting[name] = slices.Clone(waiting[n:])
	return waiting[:n]
}

func (c *Client) runRounds(name string) {
	r, losses := rounds{client: c, name: name}, 0
	for round := c.updates.take(name, nil); round != nil; round = c.updates.take(name, round) {
		current, err := c.roundRequest(round, api.Request{Op: api.Get, Name: name})
		if err != nil {
			for _, u := range round {
				u.finish(Object{}, err)
			}
			round = nil
			continue
		}
		var lost *ConditionError
		began := time.Now()
		if round, lost = r.changeAndWrite(round, current); lost != nil && losses == 0 { // one rival is no crowd, and the answer had the new value
			began, losses = time.Now(), 1
			round, lost = r.changeAndWrite(round, state{Object: lost.Current, absent: !lost.Found})
		}
		if len(round) == 0 {
			r.margin = 0
		}
		if lost == nil || len(round) == 0 {
			losses = 0
		} else {
			most := maxUpdatePause
			for _, u := range round {
				deadline, _ := u.ctx.Deadline()
				most = min(most, max(time.Until(deadline), 0)/updatePauseShare)
			}
			wait.Sleep(c.life, jitter(backoff(time.Since(began), losses, most)))
			losses++
		}
	}
}

// changeAndWrite returns the calls that need another round, and the write's error if a rival came first.
func (r *rounds) changeAndWrite(round []*updater, current state) (again []*updater, lost *ConditionError) {
	c, began := r.client, time.Now()
	req := api.Request{Op: api.Put, Name: r.name, If: api.IfAbsent, KeepTTL: true}
	if !current.absent {
		req.If, req.Match = api.IfVersion, current.Version
	}
	var asked []*updater // from the first that writes
	var last *updater
	for _, u := range round {
		if deadline, _ := u.ctx.Deadline(); u.ctx.Err() == nil && r.margin > 0 && deadline.Sub(began) < r.margin {
			u.finish(Object{}, errTooLate)
			continue
		}
		switch answered := u.ask(current.clone()); {
		case !answered:
		case u.refusal == nil:
			if u.expires = current.Expires; u.req.TTL != 0 {
				req.TTL, req.ExpiresBy, req.KeepTTL, u.expires = u.req.TTL, u.req.ExpiresBy, false, expiry(u.req.TTL)
			}
			asked, last, current = append(asked, u), u, state{Object: Object{Value: u.value, Expires: u.expires}}
		case last == nil:
			u.finish(Object{}, u.refusal)
		default:
			asked = append(asked, u)
		}
	}
	if last == nil {
		return nil, nil
	}
	req.Value, req.Sum = current.Value, api.Checksum(current.Value)
	written, err := c.roundRequest(asked, req)
	if err == errOutdated {
		r.margin = 2 * max(time.Since(began), r.margin)
		return asked, nil
	}
	lost, _ = errors.AsType[*ConditionError](err)
	split := len(asked) > 1 && errors.Is(err, ErrInvalid) // such a refusal may not hold for each of them
	for i, u := range asked {
		switch {
		case err == nil && u.refusal != nil:
			u.finish(Object{}, u.refusal)
		case err == nil && u == last:
			u.finish(Object{Value: u.value, Version: written.Version, Expires: u.expires}, nil)
		case err == nil:
			u.finish(Object{Value: u.value, Version: versionBefore(written.Version, i), Expires: u.expires}, nil)
		case lost == nil && !split && u.refusal == nil:
			u.finish(Object{}, err)
		case c.updates.release(u):
			u.alone, again = u.alone || split, append(again, u)
		}
	}
	return again, lost
}

// ask has the call's own goroutine run its function. It reports false if the call's time is over first.
func (u *updater) ask(current state) bool {
	select {
	case u.turn <- current:
	case <-u.ctx.Done():
		return false
	}
	select {
	case u.refusal = <-u.offered:
		return true
	case <-u.ctx.Done():
		return false
	}
}

// release is for a call that a request has not ended. It reports whether that still waits.
func (all *updates) release(u *updater) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if u.step = nil; u.left {
		u.finish(Object{}, u.outOfTime())
	}
	return !u.left
}

// roundRequest makes a request for some calls. If one of them has left, a write is not made, and ends with errOutdated.
func (c *Client) roundRequest(calls []*updater, req api.Request) (state, error) {
	var deadline time.Time
	for _, u := range calls {
		own, _ := u.ctx.Deadline()
		if !u.limited {
			own = time.Now().Add(defaultTimeout)
		}
		if own.After(deadline) {
			deadline = own
		}
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if !c.updates.begin(calls, &roundStep{writes: req.Op == api.Put, cancel: cancel}) {
		return state{}, errOutdated
	}
	if req.Op == api.Put {
		return c.run(ctx, req, &ticket{})
	}
	found, err := c.Get(ctx, req.Name)
	if ignoreAbsence(err) != nil {
		return state{}, err
	}
	for _, u := range calls {
		c.updates.release(u)
	}
	return state{Object: found, absent: err != nil}, nil
}

func (all *updates) begin(calls []*updater, step *roundStep) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if step.writes && slices.ContainsFunc(calls, func(u *updater) bool { return u.ctx.Err() != nil }) {
		return false
	}
	for _, u := range calls {
		if !u.left {
			u.step = step
			step.calls++
		}
	}
	return step.calls > 0
}
