package auth

import "github.com/theseus-mem/theseus/internal/api"

// MayMerge reports whether one request on a name may stand for several. An owner's rights depend on each one's real version.
func (p *Pass) MayMerge(name string) bool {
	return p.Grants(Write, name) || !p.Grants(Own, owned(Own, name))
}

// PermitRequest checks the rights for a request on one object that is not sent, because another will stand for it.
func (p *Pass) PermitRequest(req api.Request) error {
	if err := req.Validate(); err != nil || p == nil {
		return err
	}
	_, err := p.authorize(req.Operation().Right, &req)
	return err
}
