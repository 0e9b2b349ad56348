package auth

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
)

// The table of operations asks for Read or Write. A narrower right stands in for those in a few kinds
// of request, none of which overwrites or removes what another subject has stored. journal/rights-by-verb.md has the reasons.

// authorize checks a request on one object, or a step as it would be by itself. It returns the right that allows it.
// With Own, a write must still pass asOwner.
func (p *Pass) authorize(needs Right, req *api.Request) (Right, error) {
	right := p.rightFor(needs, req)
	if err := p.Permit(right, owned(right, req.Name)); err != nil || req.Retry.Withdraw {
		return right, err // a withdrawal stores and tells nothing, and whoever may still change the name must be able to make that safe
	}
	err := p.permitValue(req.Value)
	switch {
	case right == Own:
		return right, cmp.Or(err, p.permitOwner(req))
	case right == Add:
		err = cmp.Or(err, p.permitAdd(req))
	}
	// The outcome of a condition, an add or a change of expiry tells about the value.
	if req.If != api.Always || req.Op == api.Expire || req.Op == api.Add && !p.Grants(Add, req.Name) {
		err = cmp.Or(err, p.Permit(Read, req.Name))
	}
	return right, err
}

// rightFor is the narrower right that the token has for a request, or else the one that it needs.
func (p *Pass) rightFor(needs Right, req *api.Request) Right {
	switch {
	case p.Grants(needs, req.Name):
	case req.Op == api.Add && p.Grants(Add, req.Name):
		return Add
	case p.Grants(Own, owned(Own, req.Name)):
		return Own
	}
	return needs
}

// owned is the name on which a right is needed: the right to own an object covers its lock.
func owned(right Right, name string) string {
	if right == Own {
		return strings.TrimSuffix(name, api.OwnerSuffix)
	}
	return name
}

func isLock(name string) bool { return strings.HasSuffix(name, api.OwnerSuffix) }

func (p *Pass) permitAdd(req *api.Request) error {
	switch {
	case req.TTL != 0:
		return p.deny("the token may add to %s, but not make it expire", api.Quote(req.Name))
	case min(req.Delta, req.Lowest) < 0 && (!req.Bounds.Set || req.Bounds.Min < 0):
		return p.deny("the token may take from %s only with a least total of 0 or more", api.Quote(req.Name))
	case isLock(req.Name):
		return p.deny("the token may not add to %s, which is the name of a lock", api.Quote(req.Name))
	}
	return nil
}

// permitOwner allows only what our clients' Own sends, or its like.
func (p *Pass) permitOwner(req *api.Request) error {
	named := req.If == api.IfVersion
	fenced := named || req.If == api.IfAbsent && req.Op == api.Put && !req.Retry.Follows()
	switch most := p.limits().hold(); {
	case req.Op == api.Get:
	case !isLock(req.Name):
		if req.Op != api.Put || !fenced || req.TTL != 0 || named && !req.KeepTTL {
			return p.deny("the token may change %s only as its owner, by a put that names a version and keeps the time to live", api.Quote(req.Name))
		}
	case req.Op == api.Add || !fenced || req.Retry.Follows():
		return p.deny("the token may take the lock %s only if it is absent, and renew or release it only by its version", api.Quote(req.Name))
	case req.Op == api.Put && string(req.Value) != p.Subject():
		return p.deny("the owner's label must be the token's subject, %.80q", p.Subject())
	case req.Op != api.Delete && (req.TTL <= 0 || req.TTL > most):
		return p.deny("the token may lock an object for up to %v at a time, so %s needs such a time to live", most, api.Quote(req.Name))
	}
	return nil
}

// permitStep gives each step the rights that it would need by itself. An owner's writes are no part of a transaction.
func (p *Pass) permitStep(s api.Step) error {
	if s.Op == api.RestoreLog { // it names its entry's writer and time
		return p.Permit(Admin, "")
	}
	err := p.permitValue(s.Value)
	switch {
	case s.Op == api.Add && p.Grants(Add, s.Name):
		req := s.Request()
		_, refusal := p.authorize(operation.Update.Right, &req)
		return refusal
	case s.Op == api.Append && p.Grants(Append, s.Name):
		return err
	case reads(s):
		err = cmp.Or(err, p.Permit(Read, s.Name))
	}
	if writes(s) {
		err = cmp.Or(err, p.Permit(Write, s.Name), p.Permit(Write, cmp.Or(s.Entries, s.Name)))
	}
	return err
}

func (p *Pass) permitValue(value []byte) error {
	if limit := p.limits().ValueBytes; len(value) > limit {
		return p.deny("the token allows values of up to %d bytes, not %d", limit, len(value))
	}
	return nil
}

func (p *Pass) deny(format string, args ...any) error {
	p.gate.Denied.Add(1)
	return fmt.Errorf("%w: %s", api.ErrDenied, fmt.Sprintf(format, args...))
}

// conceal takes from a write's result what it tells of an object that the token may not read. Whoever may add learns the total.
func (p *Pass) conceal(res *api.Result, name string, isAdd, isUpdate bool) {
	if p.Grants(Read, name) || p.Grants(Own, owned(Own, name)) {
		return
	}
	if !isAdd || res.Err != nil {
		res.Value, res.Sum = nil, 0
	}
	if res.TTL, res.Expires = 0, 0; isUpdate {
		res.Version, res.Found = nil, false // an update's version is made from the one before
	}
}
