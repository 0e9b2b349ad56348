package auth

import "github.com/theseus-mem/theseus/internal/api"

// A token that has been narrowed must still be able to withdraw its commit, so that may have names which it has no right to.
// The servers read one name for a withdrawal, and the answer and the charges depend on that. Any of the place's will do.
//
// Invariant: a withdrawal reads only a name that the token could write by itself, and pays as that write would.

// standIn is a step that stands for the commit that req withdraws, if the token may change any of its names.
func (p *Pass) standIn(req api.Request) (_ api.Step, allowed bool) {
	if !req.Retry.Withdraw || req.Op != api.Commit {
		return api.Step{}, false
	}
	for _, s := range req.Steps {
		if s.Op.OnLog() {
			if p.Grants(Change, s.Name) {
				return api.Step{Op: api.DeleteLog, Name: s.Name}, true
			}
			continue
		}
		for _, name := range [...]string{s.Name, s.Request().Name} {
			if p.Grants(Write, name) || p.Grants(Add, name) || p.Grants(Own, owned(Own, name)) {
				return api.Step{Op: api.Delete, Name: name, If: api.IfPresent}, true
			}
		}
	}
	return api.Step{}, false
}

// withdraw is write for the withdrawal of a commit, which stores its outcome in the place.
func (g guarded) withdraw(standIn api.Step, req api.Request, done func(api.Result)) {
	deadline := deadlineOf(req)
	switch req.WithdrawAt = standIn.Stored(); {
	case standIn.Op.OnLog():
		g.doUnless(g.pass.SpendNames(1), req, deadline, done)
	case g.pass.mayBeNew(standIn.Name):
		req = req.Clone()
		g.admitName(standIn.Name, req.Timeout, func(err error) { g.doUnless(err, req, deadline, done) })
	default:
		g.all.Do(req, done)
	}
}
