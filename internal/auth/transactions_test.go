package auth

import (
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// empty has no objects, and takes every write.
type empty struct{ api.Objects }

func (empty) Do(req api.Request, done func(api.Result)) {
	if req.Op == api.Get {
		done(api.Result{Err: api.ErrNotFound})
	} else {
		done(api.Result{})
	}
}

func TestEachStepOfATransactionNeedsItsOwnRights(t *testing.T) {
	own, shown, drop := api.Step{Op: api.Put, Name: "{r}/own"}, "{r}/shown", "{r}/drop"
	commit := func(steps ...api.Step) api.Request {
		return api.Request{Op: api.Commit, Name: steps[0].Name, Steps: steps}
	}
	for name, c := range map[string]struct {
		want error
		req  api.Request
	}{
		"a check needs only reading":   {nil, commit(api.Step{Op: api.Check, Name: shown, If: api.IfAbsent}, own)},
		"a put needs only writing":     {nil, commit(api.Step{Op: api.Put, Name: drop})},
		"a write":                      {api.ErrDenied, commit(own, api.Step{Op: api.Delete, Name: shown})},
		"a condition":                  {api.ErrDenied, commit(own, api.Step{Op: api.Put, Name: drop, If: api.IfAbsent})},
		"an add":                       {api.ErrDenied, commit(own, api.Step{Op: api.Add, Name: drop})},
		"an entry":                     {api.ErrDenied, commit(api.Step{Op: api.Append, Name: own.Name, Entries: shown})},
		"a large value":                {api.ErrDenied, commit(own, api.Step{Op: api.Put, Name: drop, Value: make([]byte, 11)})},
		"too many new names":           {api.ErrUnavailable, commit(own, api.Step{Op: api.Put, Name: drop}, api.Step{Op: api.Put, Name: drop + "1"}, api.Step{Op: api.Put, Name: drop + "2"})},
		"a snapshot":                   {api.ErrDenied, api.Request{Op: api.Snapshot, Name: shown, Steps: []api.Step{{Op: api.Get, Name: shown}, {Op: api.Get, Name: drop}}}},
		"a page":                       {api.ErrDenied, api.Request{Op: api.ReadPage, Name: shown, Range: &api.Range{Prefix: "{r}/"}}},
		"a replay":                     {api.ErrDenied, api.Request{Op: api.Replay, Name: shown, Range: &api.Range{}}},
		"a replay of what it may read": {nil, api.Request{Op: api.Replay, Name: "{r}", Range: &api.Range{Prefix: shown}}},
	} {
		token, _ := Sign(signingKey, Grant{
			Subject: "ada", Expires: time.Now().Add(time.Hour), Read: []string{own.Name, shown}, Write: []string{own.Name, drop},
			Limits: Limits{ValueBytes: 10, NewNamesPerSecond: 1},
		})
		pass, err := testGate().Enter(token)
		if err != nil {
			t.Fatal(err)
		}
		answer := make(chan error, 1)
		guarded{pass: pass, all: empty{}}.Do(c.req, func(res api.Result) { answer <- res.Err })
		if err := <-answer; !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
