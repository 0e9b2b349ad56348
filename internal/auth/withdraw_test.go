package auth

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// noting has no objects, leaves every write in doubt, and notes each name that a request would have the servers read.
type noting struct {
	api.Objects
	read chan string
}

func (n noting) Do(req api.Request, done func(api.Result)) {
	if req.Op == api.Get {
		n.read <- req.Name
		done(api.Result{Err: api.ErrNotFound})
		return
	}
	if req.WithdrawAt != "" {
		n.read <- req.WithdrawAt
	} else {
		n.read <- req.Steps[0].Stored()
	}
	done(api.Result{Err: api.ErrUnknown})
}

func withdrawThrough(objects api.Objects, steps ...api.Step) error {
	req := api.Transaction(api.Commit, steps)
	req.Retry, req.Timeout = api.Retry{Born: 1, From: 2, Until: 3, Withdraw: true}, time.Second // so hasty that its reads are sampled
	answer := make(chan error, 1)
	objects.Do(req, func(res api.Result) { answer <- res.Err })
	return <-answer
}

func TestAWithdrawalReadsNoForbiddenName(t *testing.T) {
	const mine, secret = "{r}/eve/seat", "{r}/ada/card"
	prefix, toLog := []string{"{r}/eve/"}, api.Step{Op: api.Append, Name: mine}
	for name, c := range map[string]struct {
		grant   Grant
		step    api.Step
		mayRead []string
	}{
		"write":                       {Grant{Subject: "eve", Write: prefix}, api.Step{Op: api.Put, Name: mine}, []string{mine}},
		"add":                         {Grant{Subject: "eve", Add: prefix}, api.Step{Op: api.Add, Name: mine}, []string{mine}},
		"append":                      {Grant{Subject: "eve", Append: prefix}, toLog, []string{toLog.Stored()}},
		"append, with an object":      {Grant{Subject: "eve", Append: []string{"{r}/"}}, api.Step{Op: api.Put, Name: mine}, nil},
		"write, but not the numberer": {Grant{Subject: "eve", Write: prefix}, api.Step{Op: api.PutNext, Name: secret + "s", Entries: mine}, []string{api.EntryName(mine, 0)}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.grant.Limits.NewNamesPerSecond = 5
			servers := noting{read: make(chan string, 100)}
			err := withdrawThrough(passFor(t, testGate(), c.grant).Objects(servers), api.Step{Op: api.Delete, Name: secret, If: api.IfPresent}, c.step)
			if errors.Is(err, api.ErrDenied) != (c.mayRead == nil) {
				t.Errorf("%s: %v", name, err)
			}
			synctest.Wait()
			for len(servers.read) > 0 {
				if read := <-servers.read; !slices.Contains(c.mayRead, read) {
					t.Errorf("%s: the servers read %q", name, read)
				}
			}
		})
	}
}

func TestAWithdrawnAppendCountsAsANewName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, served := passFor(t, testGate(), Grant{Subject: "eve", Append: []string{"chat/"}, Limits: Limits{NewNamesPerSecond: 5}}).Objects(empty{}), 0
		for i := range 100 {
			if withdrawThrough(objects, api.Step{Op: api.Append, Name: fmt.Sprint("chat/", i)}) == nil {
				served++
			}
		}
		if served != 5 {
			t.Errorf("%d new places got records at once", served)
		}
	})
}
