package auth

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"math"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// A token may bound the rate at which its subject creates names, since each name costs
// memory on every server that holds it. The client's server usually has no copy of the
// shard, so it learns whether a name is new by reading it. It then remembers the name,
// and only a subject's first write of each name pays for that read.
//
// The limit slows a token that would fill the cluster with names; by how much wasn't measured. It is off by default because
// each first write then takes a second round trip. Set it in every token that goes to a headset. See journal/full-servers.md.

// maxKnownNames bounds the names remembered for one subject.
const maxKnownNames = 4096

var nameSeed = maphash.MakeSeed()

// mayBeNew reports whether a write must first find out if it creates a name.
func (p *Pass) mayBeNew(name string) bool {
	if p.limits().NewNamesPerSecond == math.MaxInt {
		return false
	}
	u := p.usage
	u.mu.Lock()
	defer u.mu.Unlock()
	_, known := u.knownNames[maphash.String(nameSeed, name)]
	return !known
}

// SpendNames counts new names, unless the subject has made too many lately.
func (p *Pass) SpendNames(n int) error {
	if p == nil || p.limits().NewNamesPerSecond == math.MaxInt {
		return nil
	}
	if u, limit := p.usage, p.limits().NewNamesPerSecond; n > 0 && !u.spend(&u.nameRate, time.Now(), n, limit) {
		return p.gate.over(limit, "new names a second")
	}
	return nil
}

// noteName remembers a name, or refuses it if it is one new name too many.
func (p *Pass) noteName(name string, isNew bool) error {
	if isNew {
		if err := p.SpendNames(1); err != nil {
			return err
		}
	}
	u := p.usage
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.knownNames == nil || len(u.knownNames) >= maxKnownNames {
		u.knownNames = map[uint64]struct{}{}
	}
	u.knownNames[maphash.String(nameSeed, name)] = struct{}{}
	return nil
}

// write first reads a name that may be new, and then makes the write within what is left of its time.
// A delete counts too, as it leaves a tombstone.
func (g guarded) write(req api.Request, done func(api.Result)) {
	if !g.pass.mayBeNew(req.Name) {
		g.all.Do(req, done)
		return
	}
	deadline := deadlineOf(req)
	req.Value = bytes.Clone(req.Value)
	g.admitName(req.Name, req.Timeout, func(err error) { g.doUnless(err, req, deadline, done) })
}

func (g guarded) admitName(name string, timeout time.Duration, done func(error)) {
	g.read(name, timeout, func(found api.Result) {
		err := found.Err
		if err == nil || errors.Is(err, api.ErrNotFound) {
			err = g.pass.noteName(name, err != nil)
		}
		done(err)
	})
}

func deadlineOf(req api.Request) time.Time {
	return time.Now().Add(cmp.Or(req.Timeout, api.DefaultTimeout))
}

func (g guarded) doUnless(refusal error, req api.Request, deadline time.Time, done func(api.Result)) {
	if refusal != nil {
		done(api.Result{Err: refusal})
		return
	}
	req.Timeout = max(time.Until(deadline), time.Millisecond)
	g.all.Do(req, done)
}
