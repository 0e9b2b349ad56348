package auth

import (
	"cmp"

	"github.com/theseus-mem/theseus/internal/api"
)

// PermitRequest checks the rights for a request on one object that is not sent, because another will stand for it.
func (p *Pass) PermitRequest(req api.Request) error {
	if err := req.Validate(); err != nil || p == nil {
		return err
	}
	return cmp.Or(p.permitArguments(req), p.Permit(req.Operation().Right, req.Name))
}
