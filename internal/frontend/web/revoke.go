package web

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
)

func (d *Frontend) revoke(ctx context.Context, r *http.Request) (any, error) {
	if err := checkUnconditional(r, "subject"); err != nil {
		return nil, err
	}
	subject := r.URL.Query().Get("subject")
	if subject == "" || r.ContentLength != 0 || spaceOf(r) != "" {
		return nil, fmt.Errorf("%w: use POST /v1/revoke?subject=SUBJECT, with no body; it applies in every space", api.ErrInvalid)
	}
	end, err := d.slowCalls.Begin(passOf(r), operation.Command)
	if err != nil {
		return nil, err
	}
	defer end()
	before, err := d.backend.Revoke(ctx, api.Revocation{Subjects: []string{subject}})
	return struct {
		Subjects []string  `json:"subjects"`
		Before   time.Time `json:"before"`
	}{[]string{subject}, before}, err
}
