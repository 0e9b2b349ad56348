package auth

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// A token that may only own an object writes it by compare-and-swap, as every owner does. Here the server keeps the
// rule that such a client can't be trusted to keep by itself.
//
// Invariant: a swap goes on only if it names a version that the object had before this server found its lock to be the
// subject's, or one that such a swap has made, or one that has been replaced and so matches nothing. A follower swaps what its
// predecessor made. A new owner changes the version after it has taken the lock, so from then on all of those fail,
// however late they arrive. The times below only decide how soon a former owner is refused before that.

const (
	// recheckHold is how long a subject's swaps go on before its lock is read again, which they don't wait for.
	recheckHold = 500 * time.Millisecond
	// maxHolds bounds those that are remembered for one subject. Any other costs two reads.
	maxHolds = 256
)

// hold is what a server has found of an object that a subject owns. The usage's mutex guards it.
type hold struct {
	version api.Version // the latest that the subject may swap
	until   time.Time   // the lock lasts this long, unless it is released
	checked time.Time   // when the latest read of the lock began
}

// ownersWrite is a write of an object or its lock, under the right to own it.
type ownersWrite struct {
	guarded
	req      api.Request
	object   string
	deadline time.Time
	done     func(api.Result)
}

// asOwner makes a write that permitOwner has allowed, unless the lock is another's.
func (g guarded) asOwner(req api.Request, done func(api.Result)) {
	w := &ownersWrite{g, req, owned(Own, req.Name), deadlineOf(req), done}
	if isLock(req.Name) && req.If == api.IfAbsent {
		g.write(req, done)
		return
	}
	if h := w.knownHold(); h != nil {
		w.swap(h)
		return
	}
	w.req.Value, w.req.Match = bytes.Clone(req.Value), bytes.Clone(req.Match)
	if len(req.Match) == 0 { // a follower, or the put that creates the object
		w.swapIfHeld(nil)
	} else {
		g.read(req.Name, req.Timeout, w.compare)
	}
}

// knownHold returns the hold that allows the write, if there is one.
func (w *ownersWrite) knownHold() *hold {
	u, now := w.pass.usage, time.Now()
	u.mu.Lock()
	h := u.holds[w.req.Name]
	if h == nil || !now.Before(h.until) || !w.req.Retry.Follows() && (len(h.version) == 0 || !bytes.Equal(h.version, w.req.Match)) {
		u.mu.Unlock()
		return nil
	}
	due := now.Sub(h.checked) > recheckHold
	if due {
		h.checked = now
	}
	if u.mu.Unlock(); due {
		w.readLock(api.DefaultTimeout, func(*hold, error) {})
	}
	return h
}

// compare takes the state of the name that is to be written.
func (w *ownersWrite) compare(found api.Result) {
	absent := errors.Is(found.Err, api.ErrNotFound)
	switch order := bytes.Compare(w.req.Match, found.Version); {
	case found.Err != nil && !absent:
		w.done(api.Result{Err: found.Err})
	case order < 0 || order == 0 && absent: // only the object's servers know whether an earlier attempt has replaced that version
		w.send()
	case len(found.Version) == 0 && (w.req.Retry.From != 0 || w.req.AsUpdate):
		w.done(api.Result{Err: fmt.Errorf("%w: %s has gone, and no record says whether an earlier attempt was applied", api.ErrUnknown, api.Quote(w.req.Name))})
	case order > 0: // it could be a guess at the next owner's
		found.Err, found.Found = api.ErrConditionFailed, !absent
		w.done(found)
	case !isLock(w.req.Name):
		w.swapIfHeld(found.Version)
	case string(found.Value) != w.pass.Subject():
		w.done(api.Result{Err: w.notOwner()})
	default:
		if w.req.Op == api.Delete {
			w.pass.usage.dropHold(w.object)
		}
		w.send()
	}
}

// swapIfHeld is given the version that the object has been seen to have, if any.
func (w *ownersWrite) swapIfHeld(seen api.Version) {
	w.readLock(w.timeLeft(), func(h *hold, err error) {
		if err != nil {
			w.done(api.Result{Err: err})
		} else if h == nil {
			w.done(api.Result{Err: w.notOwner()})
		} else {
			w.pass.usage.allowSwap(h, seen)
			w.req.Timeout = w.timeLeft()
			w.swap(h)
		}
	})
}

// readLock brings the hold up to date, which is nil unless the lock is the subject's.
func (w *ownersWrite) readLock(timeout time.Duration, done func(*hold, error)) {
	began, p, object := time.Now(), w.pass, w.object
	w.read(object+api.OwnerSuffix, timeout, func(lock api.Result) {
		switch {
		case lock.Err == nil && string(lock.Value) == p.Subject():
			done(p.usage.noteHold(object, began, lock.TTL), nil)
		case lock.Err == nil || errors.Is(lock.Err, api.ErrNotFound):
			p.usage.dropHold(object)
			done(nil, nil)
		default:
			done(nil, lock.Err)
		}
	})
}

func (w *ownersWrite) swap(h *hold) {
	w.write(w.req, func(res api.Result) {
		if res.Err == nil && w.req.If == api.IfVersion { // an absence fences nothing
			w.pass.usage.allowSwap(h, res.Version)
		}
		w.done(res)
	})
}

func (w *ownersWrite) send() {
	w.req.Timeout = w.timeLeft()
	w.write(w.req, w.done)
}

func (w *ownersWrite) timeLeft() time.Duration { return max(time.Until(w.deadline), time.Millisecond) }

func (w *ownersWrite) notOwner() error {
	return w.pass.deny("%.80q is not the owner of %s", w.pass.Subject(), api.Quote(w.object))
}

// noteHold takes the time that a lock had left. One that never expires is read again for every swap.
func (u *usage) noteHold(object string, asked time.Time, left time.Duration) *hold {
	u.mu.Lock()
	defer u.mu.Unlock()
	h := u.holds[object]
	if h == nil {
		if u.holds == nil || len(u.holds) >= maxHolds {
			u.holds = map[string]*hold{}
		}
		h = new(hold)
		u.holds[object] = h
	}
	h.until, h.checked = asked.Add(left), asked
	return h
}

func (u *usage) allowSwap(h *hold, version api.Version) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if bytes.Compare(version, h.version) > 0 {
		h.version = bytes.Clone(version)
	}
}

func (u *usage) dropHold(object string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.holds, object)
}
