package auth

import (
	"bytes"
	"errors"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// A token that may only own an object writes it by compare-and-swap, as every owner does. Here the server keeps the
// rule that such a client can't be trusted to keep by itself.
//
// Invariant: a swap goes on only if it names a version that the object had before this server found its lock to be the
// subject's, or one that such a swap has made. A follower swaps what its
// predecessor made. A new owner changes the version after it has taken the lock, so from then on all of those fail,
// however late they arrive. The times below only decide how soon a former owner is refused before that.

const (
	// recheckHold is how long a subject's swaps go on before its lock is read again, which they don't wait for.
	recheckHold = 500 * time.Millisecond
	// trustHold is how long they go on without a reading that has found the lock. After that they wait for one.
	trustHold = 2 * recheckHold
	// maxHolds bounds those that are remembered for one subject. Any other costs two reads.
	maxHolds = 256
)

// hold is what a server has found of an object that a subject owns. The usage's mutex guards it.
type hold struct {
	version api.Version // the latest that the subject may swap
	lock    api.Version // that the subject has given the lock
	until   time.Time   // the last reading of the lock is trusted this long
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
	if isLock(req.Name) && (req.If == api.IfAbsent || g.pass.usage.madeLock(w.object, req.Match)) {
		w.writeLock()
		return
	}
	h, trusted := w.knownHold()
	if trusted {
		w.swap(h)
		return
	}
	w.req.Value, w.req.Match = bytes.Clone(req.Value), bytes.Clone(req.Match)
	if h != nil || len(req.Match) == 0 { // a known version, a follower, or the put that creates the object
		w.swapIfHeld(nil)
	} else {
		g.read(req.Name, req.Timeout, w.compare)
	}
}

// knownHold returns the hold that has the version which the write names, if there is one, and whether the write needn't wait for the lock.
// Only our clients' swaps are spared that. They come in every frame, and the next owner's client fences them before it returns.
func (w *ownersWrite) knownHold() (h *hold, trusted bool) {
	u, now, follows := w.pass.usage, time.Now(), w.req.Retry.Follows()
	u.mu.Lock()
	if h = u.holds[w.object]; h == nil || isLock(w.req.Name) || !follows && (len(h.version) == 0 || !bytes.Equal(h.version, w.req.Match)) {
		u.mu.Unlock()
		return nil, false
	}
	trusted = now.Before(h.until) && w.req.Retry.Born != 0 && !w.req.AsUpdate
	due := trusted && now.Sub(h.checked) > recheckHold
	if due {
		h.checked = now
	}
	if u.mu.Unlock(); due {
		w.readLock(api.DefaultTimeout, func(*hold, error) {})
	}
	return h, trusted
}

// compare takes the state of the name that is to be written.
func (w *ownersWrite) compare(found api.Result) {
	absent := errors.Is(found.Err, api.ErrNotFound)
	switch {
	case found.Err != nil && !absent:
		w.done(api.Result{Err: found.Err})
	case absent || !bytes.Equal(w.req.Match, found.Version): // if it went on, it could be a guess at the next owner's, or take a turn from this one
		found.Err, found.Found = api.ErrConditionFailed, !absent
		w.refuse(found)
	case !isLock(w.req.Name):
		w.swapIfHeld(found.Version)
	case string(found.Value) != w.pass.Subject():
		w.refuse(w.notOwner())
	default:
		w.req.Timeout = w.timeLeft()
		w.writeLock()
	}
}

// refuse gives an answer that is true of this attempt. Only the object's servers know about an earlier one.
func (w *ownersWrite) refuse(refusal api.Result) {
	if w.req.Retry.From == 0 && !w.req.AsUpdate { // as is an HTTP write with an id
		w.done(refusal)
		return
	}
	w.req.Recall, w.req.Timeout = true, w.timeLeft()
	w.write(w.req, func(res api.Result) {
		if errors.Is(res.Err, api.ErrConditionFailed) {
			res = refusal
		}
		w.done(res)
	})
}

// writeLock takes the lock, or changes a version of it that is the subject's.
func (w *ownersWrite) writeLock() {
	u := w.pass.usage
	w.write(w.req, func(res api.Result) {
		if res.Err == nil && w.req.Op != api.Delete {
			u.noteLock(w.object, res.Version)
		} else if w.req.If == api.IfVersion {
			u.dropHold(w.object)
		}
		w.done(res)
	})
}

// swapIfHeld is given the version that the object has been seen to have, if any.
func (w *ownersWrite) swapIfHeld(seen api.Version) {
	w.readLock(w.timeLeft(), func(h *hold, err error) {
		if err != nil {
			w.done(api.Result{Err: err})
		} else if h == nil {
			w.refuse(w.notOwner())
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

func (w *ownersWrite) timeLeft() time.Duration { return max(time.Until(w.deadline), time.Millisecond) }

func (w *ownersWrite) notOwner() api.Result {
	return api.Result{Err: w.pass.deny("%.80q is not the owner of %s", w.pass.Subject(), api.Quote(w.object))}
}

// noteHold takes the time that a lock had left. One that never expires is read again for every swap.
func (u *usage) noteHold(object string, asked time.Time, left time.Duration) *hold {
	u.mu.Lock()
	defer u.mu.Unlock()
	h := u.holdOf(object)
	h.until, h.checked = asked.Add(min(left, trustHold)), asked
	return h
}

// holdOf needs the mutex.
func (u *usage) holdOf(object string) *hold {
	if u.holds[object] == nil {
		if u.holds == nil || len(u.holds) >= maxHolds {
			u.holds = map[string]*hold{}
		}
		u.holds[object] = new(hold)
	}
	return u.holds[object]
}

func (u *usage) noteLock(object string, version api.Version) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.holdOf(object).lock = bytes.Clone(version)
}

func (u *usage) madeLock(object string, version api.Version) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.holds[object] != nil && len(version) > 0 && bytes.Equal(u.holds[object].lock, version)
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
