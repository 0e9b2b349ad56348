package auth

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

const ball, ballsLock = "ball", "ball" + api.OwnerSuffix

// pitch has atomic objects whose versions are easy to guess. While it is slow, a request takes effect only when a test says so.
type pitch struct {
	api.Objects
	objects map[string]api.Result
	reads   int
	rivals  int // swaps that have failed, each of which could take a turn from the owner
	slow    bool
	waiting []func()
}

func newPitch() *pitch {
	return &pitch{objects: map[string]api.Result{ball: {Version: api.Version{1}}, ballsLock: {Err: api.ErrNotFound, Version: api.Version{1}}}}
}

func (p *pitch) Do(req api.Request, done func(api.Result)) {
	if p.slow {
		p.waiting = append(p.waiting, func() { done(p.apply(req)) })
	} else {
		done(p.apply(req))
	}
}

func (p *pitch) apply(req api.Request) api.Result {
	o := p.objects[req.Name]
	switch {
	case req.Op == api.Get:
		p.reads++
		return o
	case req.Recall:
		return api.Result{Err: api.ErrConditionFailed}
	case req.If == api.IfAbsent && o.Err == nil, req.If == api.IfVersion && (o.Err != nil || !bytes.Equal(req.Match, o.Version)):
		p.rivals++
		o.Err = api.ErrConditionFailed
		return o
	case req.Op == api.Delete:
		o = api.Result{Err: api.ErrNotFound, Version: o.Version}
	case req.Op == api.Put:
		o.Err, o.Value, o.TTL = nil, req.Value, req.TTL
	}
	o.Version = api.Version{o.Version[0] + 1}
	p.objects[req.Name] = o
	return api.Result{Version: o.Version}
}

func (p *pitch) lockFor(subject string) {
	p.apply(api.Request{Op: api.Put, Name: ballsLock, Value: []byte(subject), TTL: 30 * time.Second})
}

// kick is a swap as our clients send it.
func kick(version api.Version, by string) api.Request {
	return api.Request{Op: api.Put, Name: ball, Value: []byte(by), If: api.IfVersion, Match: version, KeepTTL: true, Retry: api.Retry{Born: 1}}
}

func owner(t *testing.T, subject string, p *pitch) api.Objects {
	return passFor(t, testGate(), Grant{Subject: subject, Own: []string{ball}}).Objects(p)
}

// Eve guesses at versions through two servers, and her requests take any time. Meanwhile Ada takes the ball from her.
func TestNoSwapOfAFormerOwnerFollowsTheNextOwners(t *testing.T) {
	kicked := 0
	for seed := range uint64(1000) {
		dice, p := rand.New(rand.NewPCG(seed, 0)), newPitch()
		servers := []api.Objects{owner(t, "eve", p), owner(t, "eve", p)}
		p.lockFor("eve")
		p.slow = true
		for step := range 120 {
			if step == 40 {
				p.lockFor("ada")
			} else if step == 50 {
				p.apply(kick(p.objects[ball].Version, "ada"))
			}
			if dice.IntN(3) == 0 {
				name := []string{ball, ballsLock}[dice.IntN(8)/7]
				req := kick(api.Version{p.objects[name].Version[0] + byte(dice.IntN(3))}, "eve")
				if seed%2 == 1 { // as over Redis
					req.Retry = api.Retry{}
				}
				if name == ballsLock {
					req.Name, req.KeepTTL, req.TTL = name, false, time.Second
				}
				servers[dice.IntN(2)].Do(req, func(res api.Result) {
					if res.Err == nil {
						kicked++
					}
				})
			} else if len(p.waiting) > 0 {
				i := dice.IntN(len(p.waiting))
				next := p.waiting[i]
				p.waiting = slices.Delete(p.waiting, i, i+1)
				next()
			}
			if step >= 40 && string(p.objects[ballsLock].Value) != "ada" || step >= 50 && string(p.objects[ball].Value) != "ada" {
				t.Fatalf("seed %d, step %d: %+v", seed, step, p.objects)
			}
		}
	}
	if kicked == 0 {
		t.Error("Eve never wrote, even as the owner")
	}
}

func TestAnOwnersSwapsWaitForNoReadAndEndSoonAfterItsLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPitch()
		ada := owner(t, "ada", p)
		swap := func() error { return call(ada, kick(p.objects[ball].Version, "ada")).Err }
		p.lockFor("ada")
		for range 100 {
			if err := swap(); err != nil || p.reads != 2 {
				t.Fatalf("%v, after %d reads", err, p.reads)
			}
		}
		p.lockFor("bo")
		time.Sleep(recheckHold + 1)
		_ = swap() // which has the lock read again
		if err := swap(); !errors.Is(err, api.ErrDenied) {
			t.Errorf("a former owner could keep the next from its first swap: %v", err)
		}
		follower := kick(nil, "ada")
		follower.Retry.AfterBorn = 1
		if err := call(ada, follower).Err; !errors.Is(err, api.ErrDenied) {
			t.Errorf("a follower: %v", err)
		}
	})
}

// The next owner hasn't written, so no version stands in the way.
func TestAFormerOwnersSwapIsDeniedThoughNobodyHasFencedIt(t *testing.T) {
	for name, c := range map[string]struct {
		pause  time.Duration
		change func(*api.Request)
	}{
		"our client's, after a pause": {trustHold, func(*api.Request) {}},
		"a follower, after a pause":   {trustHold, func(r *api.Request) { r.Match, r.Retry.AfterBorn = nil, 1 }},
		"over Redis or HTTP":          {0, func(r *api.Request) { r.Retry = api.Retry{} }},
		"over HTTP, with an id":       {0, func(r *api.Request) { r.AsUpdate = true }},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPitch()
			ada := owner(t, "ada", p)
			p.lockFor("ada")
			if err := call(ada, kick(p.objects[ball].Version, "first")).Err; err != nil {
				t.Fatal(err)
			}
			p.lockFor("bo")
			time.Sleep(c.pause)
			late := kick(p.objects[ball].Version, "late")
			c.change(&late)
			if err := call(ada, late).Err; !errors.Is(err, api.ErrDenied) || string(p.objects[ball].Value) != "first" {
				t.Errorf("%s: %v, and the object has %q", name, err, p.objects[ball].Value)
			}
		})
	}
}

func TestOnlyItsHolderReleasesALock(t *testing.T) {
	p := newPitch()
	ada, bo := owner(t, "ada", p), owner(t, "bo", p)
	p.lockFor("ada")
	release := api.Request{Op: api.Delete, Name: ballsLock, If: api.IfVersion, Match: p.objects[ballsLock].Version}
	for i, c := range []struct {
		by   api.Objects
		req  api.Request
		want error
	}{
		{ada, kick(api.Version{1}, "ada"), nil},
		{bo, release, api.ErrDenied},
		{ada, release, nil},
		{ada, release, api.ErrConditionFailed},
		{ada, kick(api.Version{2}, "ada"), api.ErrDenied},
		{ada, api.Request{Op: api.Put, Name: ball, If: api.IfVersion, Match: api.Version{2}, KeepTTL: true}, api.ErrDenied},
	} {
		if err := call(c.by, c.req).Err; !errors.Is(err, c.want) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}

func TestAStrangersSwapsAreNoRivalsOfTheOwners(t *testing.T) {
	p := newPitch()
	p.lockFor("ada")
	eve := owner(t, "eve", p)
	for version, want := range []error{api.ErrConditionFailed, api.ErrDenied, api.ErrConditionFailed} {
		for _, retry := range []api.Retry{{}, {From: 1}, {Born: 1}, {Born: 1, From: 2}} {
			req := kick(api.Version{byte(version)}, "eve")
			req.Retry = retry
			if err := call(eve, req).Err; !errors.Is(err, want) || p.rivals > 0 {
				t.Errorf("version %d, %+v: %v, with %d rivals", version, retry, err, p.rivals)
			}
		}
	}
}

func TestARenewalAndAReleaseWaitForNoRead(t *testing.T) {
	p := newPitch()
	ada := owner(t, "ada", p)
	res := call(ada, api.Request{Op: api.Put, Name: ballsLock, Value: []byte("ada"), If: api.IfAbsent, TTL: time.Second})
	res = call(ada, api.Request{Op: api.Expire, Name: ballsLock, If: api.IfVersion, Match: res.Version, TTL: time.Second})
	if res = call(ada, api.Request{Op: api.Delete, Name: ballsLock, If: api.IfVersion, Match: res.Version}); res.Err != nil || p.reads > 0 {
		t.Errorf("%v, after %d reads", res.Err, p.reads)
	}
}
