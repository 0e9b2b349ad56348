package auth

import (
	"bytes"
	"errors"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
)

// Even a commit that only checks leaves its place's records on the servers for a while. A token that may
// write none of its names mustn't be able to store anything, so its commit is answered from a snapshot.

// OnlyChecks reports whether req is such a commit. It needs no record that would make it safe to repeat.
func (p *Pass) OnlyChecks(req api.Request) bool {
	return req.Op == api.Commit && !slices.ContainsFunc(req.Steps, func(s api.Step) bool { return p.Grants(Change, s.Name) })
}

// checkBySnapshot is for a valid commit whose steps are all checks.
func (g guarded) checkBySnapshot(commit api.Request, done func(api.Result)) {
	if commit.Retry.Withdraw { // no attempt changes anything
		done(api.Result{Receipt: &api.Receipt{}})
		return
	}
	snapshot := api.Request{Op: api.Snapshot, Name: commit.Name, Timeout: commit.Timeout, Payer: commit.Payer}
	for _, s := range commit.Steps {
		snapshot.Steps = append(snapshot.Steps, api.Step{Op: api.Get, Name: s.Name})
	}
	deadline := deadlineOf(commit)
	g.all.Do(snapshot, func(found api.Result) {
		switch {
		case errors.Is(found.Err, api.ErrTooLarge): // so the place exists, and is far larger than its records
			g.pass.chargeBytes(found.Unsent)
			g.doUnless(nil, commit, deadline, done)
		case found.Err != nil:
			done(found)
		default:
			done(judge(commit.Steps, found.Receipt.Objects))
		}
	})
}

// judge gives the answer that a sequencer would, if the objects are those that exist.
func judge(checks []api.Step, objects []api.Object) api.Result {
	byName := make(map[string]api.Object, len(objects))
	for _, o := range objects {
		byName[o.Name] = o
	}
	res := api.Result{Receipt: &api.Receipt{}, Unsent: (&api.Receipt{Objects: objects}).Bytes()}
	for i, check := range checks {
		o, exists := byName[check.Name]
		if exists == (check.If == api.IfAbsent) || check.If == api.IfVersion && !bytes.Equal(o.Version, check.Match) {
			res.Err, res.Receipt.Failed, res.Found, res.Unsent = api.ErrConditionFailed, i, exists, res.Unsent-len(o.Value)
			res.Value, res.Sum, res.Version, res.TTL, res.Expires = o.Value, o.Sum, o.Version, o.TTL, o.Expires
			break
		}
	}
	return res
}
