package auth

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
)

func TestALogNeedsTheRightsOfItsName(t *testing.T) {
	token, _ := Sign(signingKey, Grant{
		Subject: "ada", Expires: time.Now().Add(time.Hour), Read: []string{"{r}/own", "{r}/shown"}, Write: []string{"{r}/own"},
		Limits: Limits{ValueBytes: 40, NewNamesPerSecond: 1},
	})
	pass, err := testGate().Enter(token)
	if err != nil {
		t.Fatal(err)
	}
	commit := func(times int, s api.Step) api.Request {
		return api.Request{Op: api.Commit, Name: s.Name, Steps: slices.Repeat([]api.Step{s}, times)}
	}
	replay := func(prefix string) api.Request {
		return api.Request{Op: api.Replay, Name: "{r}/own", Range: &api.Range{Prefix: prefix, WithLogs: true}}
	}
	for _, c := range []struct {
		what string
		want error
		req  api.Request
	}{
		{"a page", nil, api.Request{Op: api.ReadLog, Name: "{r}/shown", Log: &api.LogRange{}}},
		{"another's page", api.ErrDenied, api.Request{Op: api.ReadLog, Name: "{r}/other", Log: &api.LogRange{}}},
		{"another's records", api.ErrInvalid, replay(logs.Prefix("{r}/other"))},
		{"all records", api.ErrDenied, replay("{r}/")},
		{"a retention", api.ErrDenied, commit(1, api.Step{Op: api.Retain, Name: "{r}/shown", Keep: 1})},
		{"a restore", api.ErrDenied, commit(1, api.Step{Op: api.RestoreLog, Name: "{r}/own"})},
		{"an append", api.ErrDenied, commit(1, api.Step{Op: api.Append, Name: "{r}/shown"})},
		{"a trim", api.ErrDenied, commit(1, api.Step{Op: api.Trim, Name: "{r}/shown"})},
		{"a delete", api.ErrDenied, commit(1, api.Step{Op: api.DeleteLog, Name: "{r}/shown"})},
		{"a large entry", api.ErrDenied, commit(1, api.Step{Op: api.Append, Name: "{r}/own", Value: make([]byte, 41)})},
		{"its own head", api.ErrDenied, api.Request{Op: api.Put, Name: logs.HeadName("{r}/own"), Value: logs.New(1).Encode(), If: api.IfAbsent}},
		{"its own entry", api.ErrInvalid, commit(1, api.Step{Op: api.Put, Name: logs.EntryName("{r}/own", 1), If: api.IfAbsent})},
		{"a batch", nil, commit(200, api.Step{Op: api.Append, Name: "{r}/own"})},
		{"an append before that is paid for", api.ErrUnavailable, commit(1, api.Step{Op: api.Append, Name: "{r}/own"})},
	} {
		answer := make(chan error, 1)
		guarded{pass: pass, all: empty{}}.Do(c.req, func(res api.Result) { answer <- res.Err })
		if err := <-answer; !errors.Is(err, c.want) {
			t.Errorf("%s: %v", c.what, err)
		}
	}
}
