package auth

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/wait"
)

// RevocationsName is that of the hidden object in the default space that has the list.
const RevocationsName = space.RevocationsName

// clockSlack is how far the login service's clock may be ahead.
const clockSlack = 500 * time.Millisecond

// readGap is the least time between two reads of the object.
const readGap = 100 * time.Millisecond

// The other servers are told directly of a revocation: once it is stored, and every tellEvery while that is slow.
// A packet has up to mostTold subjects, and the next follows after partGap.
const mostTold, tellEvery, partGap = 64, 400 * time.Millisecond, time.Millisecond

// Revocations is a server's copy of the list of revoked subjects.
//
// A revocation is durable once the list's object has it, and every server watches that object. A server also keeps its copy
// on its disk, and passes it to whoever joins, so no check of a token waits for the object's shard. Copies only merge.
// A server that knows more than the object, as after a recovery, writes that back. journal/revoking.md has the reasons.
type Revocations struct {
	objects api.Objects
	tell    func(part []byte)
	Changed wait.Signal // rung when the copy has changed

	list    atomic.Pointer[revoked]
	mu      sync.Mutex // orders the changes of list
	encoded []byte     // of list
	storing chan struct{}
	stored  *revoked // what the object is known to have had; only for whoever has filled storing
	ahead   aheadDates
}

// NewRevocations starts with an empty list. tell has the servers in reach Learn a part of it, or most of them.
func NewRevocations(objects api.Objects, tell func(part []byte)) *Revocations {
	r := &Revocations{objects: objects, tell: tell, Changed: wait.NewSignal(), storing: make(chan struct{}, 1)}
	r.list.Store(new(revoked))
	r.ahead.latest = map[sighting]int64{}
	return r
}

// Encoded is the copy, for Learn. It must not be changed.
func (r *Revocations) Encoded() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.encoded
}

// Learn merges another copy into this one, and reports whether that had all of this one.
func (r *Revocations) Learn(encoded []byte) (complete bool) {
	if bytes.Equal(encoded, r.Encoded()) {
		return true
	}
	other, _ := decodeRevoked(encoded)
	r.merge(other, false)
	return other.includes(r.list.Load())
}

// merge reports false if it must keep to the bound, and can't.
func (r *Revocations) merge(other *revoked, bounded bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.list.Load()
	if old.includes(other) {
		return true
	}
	both := old.with(other)
	if bounded && len(both.before) > max(MaxRevoked, len(old.before)) {
		return false
	}
	r.list.Store(both)
	r.encoded = both.encode()
	r.Changed.Wake()
	return true
}

// Revoke is api.Revoker's. It returns once a token that is signed next would count, although a token's date has only whole seconds.
func (r *Revocations) Revoke(ctx context.Context, asked api.Revocation, now time.Time) (before time.Time, err error) {
	change, ok := decodeRevoked(asked.Saved)
	if !ok {
		return before, fmt.Errorf("%w: those are no saved revocations", api.ErrInvalid)
	}
	if change.forgotten = 0; asked.Forget > 0 { // a backup's word to forget was for its own cluster
		change.forgotten = uint64(max(0, now.Add(-asked.Forget).Unix()))
	}
	before = now.Add(clockSlack + time.Second).Truncate(time.Second)
	passed, list := time.Now().Add(before.Sub(now)), r.list.Load()
	for _, subject := range asked.Subjects {
		if err := checkSubject(subject); err != nil {
			return before, err
		}
		digest, until := digestOf(subject), uint64(before.Unix())
		if change.before[digest] = until; list.before[digest] >= until { // the servers must see that there has been another
			change.before[againKey(digest)] = until
		}
	}
	if uint64(before.Unix()) < list.forgotten {
		return before, fmt.Errorf("%w: the servers' clocks have gone back since revocations were last dropped", api.ErrUnavailable)
	}
	if !r.merge(change, true) {
		return before, fmt.Errorf("%w: at most %d subjects can be revoked; drop those whose tokens have all expired, with 'theseus revoke --forget-after'", api.ErrFull, MaxRevoked)
	}
	if err := r.storeOrTell(ctx, change); err != nil {
		return before, fmt.Errorf("%w: this server has the revocation, and so may those in its reach, but it is not yet stored; repeat it (%v)", api.ErrUnknown, err)
	}
	if len(asked.Subjects) > 0 {
		wait.Sleep(ctx, time.Until(passed))
	}
	return before, nil
}

// storeOrTell lets a ban take hold in a region that is cut off from the list's object, and still serves its own spaces.
func (r *Revocations) storeOrTell(ctx context.Context, change *revoked) error {
	stored := make(chan error, 1)
	go func() { stored <- r.store(ctx, change) }()
	gap := tellEvery
	for {
		select {
		case <-time.After(gap):
			r.tellOf(change)
			gap = tellEvery * time.Duration(1+len(change.before)/mostTold) // a long list takes no more packets a second than a short one
		case err := <-stored:
			r.tellOf(change) // even if it is stored, since a server in reach may be unable to read it
			return err
		}
	}
}

func (r *Revocations) tellOf(change *revoked) {
	for i, part := range change.split(mostTold) {
		if i > 0 {
			time.Sleep(partGap)
		}
		r.tell(part.encode())
	}
}

// reachAheadDates has each new revocation cover the tokens that this server had seen. Follow stores that.
func (r *Revocations) reachAheadDates(now time.Time) {
	if change := r.ahead.overtaken(r.list.Load(), now); len(change.before) > 0 {
		r.merge(change, false)
		r.tellOf(change)
	}
}

// store makes the object include this copy. One write serves all that wait for it: if it had what is needed, they make none.
func (r *Revocations) store(ctx context.Context, needed *revoked) error {
	asked := r.list.Load()
	select {
	case r.storing <- struct{}{}:
		defer func() { <-r.storing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if needed != nil && r.stored != nil && r.stored.includes(needed) {
		return nil
	}
	for found := r.call(ctx, api.Request{Op: api.Get}); ; {
		put := api.Request{Op: api.Put, If: api.IfVersion, Match: found.Version}
		switch lost := errors.Is(found.Err, api.ErrConditionFailed); {
		case errors.Is(found.Err, api.ErrNotFound), lost && !found.Found:
			put.If, put.Match = api.IfAbsent, nil
		case found.Err != nil && !lost:
			return found.Err
		}
		if r.Learn(found.Value) {
			break
		}
		asked, put.Value = r.list.Load(), r.Encoded()
		if found = r.call(ctx, put); found.Err == nil {
			break
		}
	}
	r.stored = asked
	return nil
}

// Refresh learns what the object has now, if that can be read.
func (r *Revocations) Refresh(ctx context.Context) {
	if found := r.call(ctx, api.Request{Op: api.Get}); found.Err == nil {
		r.Learn(found.Value)
	}
}

// Follow keeps this copy and the object the same, until ctx ends.
func (r *Revocations) Follow(ctx context.Context) {
	var known api.Result
	for answered := false; wait.Sleep(ctx, readGap); {
		list := r.list.Load()
		found := r.call(ctx, api.Request{Op: api.Get, Known: known.Version, Await: answered})
		if answered = found.Err == nil || errors.Is(found.Err, api.ErrNotFound); !answered {
			continue
		}
		if !found.Unchanged {
			known = found
		}
		// A change that came during the read is most likely being stored by its maker.
		// The pause lets one server write for all that know more.
		if !r.Learn(known.Value) && list == r.list.Load() && wait.Sleep(ctx, rand.N(tellEvery)) {
			_ = r.store(ctx, nil) // or else after the next read
		}
	}
}

func (r *Revocations) call(ctx context.Context, req api.Request) api.Result {
	req.Name, req.KeyRecord, req.Sum = RevocationsName, true, api.Checksum(req.Value)
	if deadline, bounded := ctx.Deadline(); bounded {
		req.Timeout = max(time.Until(deadline), time.Millisecond)
	}
	answer := make(chan api.Result, 1)
	r.objects.Do(req, func(res api.Result) { answer <- res })
	select {
	case res := <-answer:
		return res
	case <-ctx.Done():
		return api.Result{Err: ctx.Err()}
	}
}
