package auth

import (
	"errors"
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
