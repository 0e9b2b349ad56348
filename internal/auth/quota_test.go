package auth

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

func TestAPartIsTheWidestPrefixWithinAPlace(t *testing.T) {
	g := Grant{
		Read: []string{""}, Append: []string{"{r}/"}, Write: []string{"{bag}/", "{r}/p/ada/art/", "loose/ada/", "{open"},
		WriteEach: []string{"{*}/p/ada/"}, Own: []string{"{r}/ball"}, Add: []string{"{r}/p/"},
	}
	for name, want := range map[string]string{
		"{r}/p/ada/art/1": "{r}/p/ada/", "{r}/balloon": "{r}/ball", "{r}/p/bo/likes": "{r}/p/",
		"{r}/ball": "", "{r}/ball/owner": "", "{r}/chat": "", "{bag}/p/ada/1": "", "loose/ada/1": "", "loose/ada/{x}/1": "", "{open}/a/b": "",
	} {
		if got := g.partOf(name, false); got != want {
			t.Errorf("%s is in the part %q", name, got)
		}
	}
}

// lastRequest is a data path that notes what reaches it.
type lastRequest struct {
	empty
	api.Request
}

func (l *lastRequest) Do(req api.Request, done func(api.Result)) {
	l.Request = req
	done(api.Result{})
}

func TestWritesInAPartCarryTheQuotaAndKeepToItsRate(t *testing.T) {
	token, _ := Sign(signingKey, Grant{
		Subject: "ada", Expires: time.Now().Add(time.Hour), Read: []string{""}, Write: []string{"{r}/ada/", "{bag}/"}, Append: []string{"{r}/ch"},
		Quota: Quota{Objects: 7, BytesPerSecond: 1},
	})
	pass, err := testGate().Enter(token)
	if err != nil {
		t.Fatal(err)
	}
	hour, part := make([]byte, 3600), []string{"{r}/ada/"}
	commit := func(s api.Step) api.Request { return api.Request{Op: api.Commit, Name: s.Name, Steps: []api.Step{s}} }
	for i, c := range []struct {
		req   api.Request
		parts []string
		err   error
	}{
		{commit(api.Step{Op: api.Append, Name: "{r}/ada/diary"}), part, nil},
		{commit(api.Step{Op: api.Append, Name: "{r}/ada/"}), part, nil},
		{commit(api.Step{Op: api.Append, Name: "{r}/ada//owner"}), part, nil},
		{api.Request{Op: api.Put, Name: "{r}/ada/a", Value: hour}, part, nil},
		{api.Request{Op: api.Put, Name: "{r}/ada/a", Value: hour}, nil, ErrOverLimit},
		{commit(api.Step{Op: api.Put, Name: "{r}/ada/a", Value: hour}), nil, ErrOverLimit},
		{api.Request{Op: api.Delete, Name: "{r}/ada/a"}, part, nil},
		{api.Request{Op: api.Put, Name: "{bag}/a", Value: hour}, nil, nil},
		{commit(api.Step{Op: api.Append, Name: "{r}/chat", Value: hour}), nil, nil},
	} {
		var last lastRequest
		pass.Objects(&last).Do(c.req, func(res api.Result) { err = res.Err })
		if q := last.Quota; !errors.Is(err, c.err) || !slices.Equal(q.Parts, c.parts) || err == nil && (q.Objects != 7 || q.Bytes != DefaultQuota.Bytes) {
			t.Errorf("request %d has the quota %v, and ends with %v", i, q, err)
		}
	}
	if pass.usage.requests != 0 {
		t.Errorf("%d requests still count as under way", pass.usage.requests)
	}
}
