package client

import (
	"context"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
)

// Revoke ends the tokens that these subjects have been given until now, with their connections and watches, and returns the
// time before which they no longer count. It takes about a second, after which a new token does count, if it has the claim iat.
// It needs an administrator's token, and is safe to repeat.
func (c *Client) Revoke(ctx context.Context, subjects ...string) (before time.Time, err error) {
	return c.revoke(ctx, api.Revocation{Subjects: subjects})
}

// ForgetRevocations makes room by dropping those that are older than age. Their tokens count again, unless they have expired.
func (c *Client) ForgetRevocations(ctx context.Context, age time.Duration) error {
	_, err := c.ForgetAndRevoke(ctx, age)
	return err
}

// ForgetAndRevoke is ForgetRevocations and then Revoke, as one change. So in a partition the subjects are still revoked at the servers in reach.
func (c *Client) ForgetAndRevoke(ctx context.Context, age time.Duration, subjects ...string) (before time.Time, err error) {
	if age < time.Second {
		return before, fmt.Errorf("%w: give the longest life of any token, and not %v", ErrInvalid, age)
	}
	return c.revoke(ctx, api.Revocation{Subjects: subjects, Forget: age})
}

func (c *Client) revoke(ctx context.Context, r api.Revocation) (before time.Time, err error) {
	for _, subject := range r.Subjects {
		if !utf8.ValidString(subject) { // JSON would turn it into another
			return before, fmt.Errorf("%w: a subject is UTF-8, and %q is not", ErrInvalid, subject)
		}
	}
	err = c.admin(ctx, frame.AdminRevoke, r, &before)
	return before, err
}

// SaveRevocations returns the cluster's revocations, for a backup. It needs a token that may read all of the default space.
func (c *Client) SaveRevocations(ctx context.Context) (saved []byte, err error) {
	err = c.admin(ctx, frame.AdminRevocations, nil, &saved)
	return saved, err
}

// RestoreRevocations adds saved revocations to the cluster's own. It needs an administrator's token.
func (c *Client) RestoreRevocations(ctx context.Context, saved []byte) error {
	return c.admin(ctx, frame.AdminRevoke, api.Revocation{Saved: saved}, nil)
}
