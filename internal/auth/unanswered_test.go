package auth

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// slow has large values, and answers only reads of them in time.
type slow struct{ api.Objects }

func (slow) Do(req api.Request, done func(api.Result)) {
	if req.Op == api.Get {
		done(api.Result{Value: make([]byte, api.MaxValue)})
	} else {
		done(api.Result{Err: api.ErrUnknown})
	}
}

func TestARequestThatTimesOutIsChargedToo(t *testing.T) {
	const name = "{r}/x"
	for _, req := range []api.Request{
		{Op: api.Expire, TTL: time.Hour},
		{Op: api.Commit, Steps: []api.Step{{Op: api.Expire, Name: name, TTL: time.Hour}}},
		{Op: api.Put, If: api.IfAbsent},
		{Op: api.Add, Delta: 1},
		{Op: api.Commit, Steps: []api.Step{{Op: api.Delete, Name: name, If: api.IfAbsent}}},
		{Op: api.ReadPage, Range: &api.Range{Prefix: name}},
	} {
		limits := Limits{BytesPerSecond: 1000, RequestsPerSecond: 50}
		token, _ := Sign(signingKey, Grant{Subject: "ada", Expires: time.Now().Add(time.Hour), Read: []string{name}, Write: []string{name}, Limits: limits})
		pass, _ := testGate().Enter(token)
		objects := pass.Objects(slow{})
		req.Name, req.Timeout = name, 75*time.Millisecond
		for _, admitted := range []bool{true, false} {
			objects.Do(req, func(res api.Result) {
				if errors.Is(res.Err, api.ErrUnknown) != admitted {
					t.Errorf("operation %d: %v", req.Op, res.Err)
				}
			})
		}
	}
}

// unhurried has large values, and fails every call that is in a hurry.
type unhurried struct{ api.Objects }

var errTooSlow = fmt.Errorf("%w: too slow", api.ErrUnavailable)

func (unhurried) Do(req api.Request, done func(api.Result)) {
	if req.Timeout < hastyLimit {
		done(api.Result{Err: errTooSlow})
	} else {
		done(api.Result{Value: make([]byte, api.MaxValue)})
	}
}

func TestAReadThatTimesOutIsChargedToo(t *testing.T) {
	const name, own = "{r}/x", "{r}/own"
	for _, req := range []api.Request{
		{Op: api.Get, Name: name},
		{Op: api.Snapshot, Name: name, Steps: []api.Step{{Op: api.Get, Name: name}}},
		{Op: api.Commit, Name: name, Steps: []api.Step{{Op: api.Check, Name: name, If: api.IfPresent}}},
		{Op: api.Delete, Name: own}, // which first reads whether the name is new
	} {
		limits := Limits{BytesPerSecond: 1000, NewNamesPerSecond: 100}
		token, _ := Sign(signingKey, Grant{Subject: "ada", Expires: time.Now().Add(time.Hour), Read: []string{name}, Write: []string{own}, Limits: limits})
		pass, _ := testGate().Enter(token)
		req.Timeout = time.Millisecond
		for _, want := range []error{errTooSlow, ErrOverLimit} {
			pass.Objects(unhurried{}).Do(req, func(res api.Result) {
				if !errors.Is(res.Err, want) {
					t.Errorf("operation %d: %v, not %v", req.Op, res.Err, want)
				}
			})
		}
	}
}
