package api

import (
	"context"
	"time"
)

// Revoker ends tokens before their time.
type Revoker interface {
	// Revoke returns the time before which the subjects' tokens no longer count. It is safe to repeat.
	Revoke(ctx context.Context, r Revocation) (before time.Time, err error)
	// Revocations returns all that this server knows of, in a form that is only for a Revocation's Saved. It is empty if there are none.
	Revocations(ctx context.Context) ([]byte, error)
}

// Revocation is a change to the list of revoked subjects.
type Revocation struct {
	Subjects []string `json:"subjects,omitempty"` // whose tokens until now are ended
	Saved    []byte   `json:"saved,omitempty"`    // from a backup, to be added as they are
	// Forget, if positive, first drops the revocations that are older than this.
	Forget time.Duration `json:"forget,omitempty"`
}
