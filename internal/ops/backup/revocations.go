package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/theseus-mem/theseus/client"
)

// revoking is a Cluster that can revoke tokens, as a real one does.
type revoking interface {
	SaveRevocations(ctx context.Context) ([]byte, error)
	RestoreRevocations(ctx context.Context, saved []byte) error
}

var _ revoking = (*client.Client)(nil)

// revocationsOf returns none if the token may read only a part of the default space, or the server is of a release that has none.
func (o Options) revocationsOf(ctx context.Context, c Cluster) (saved []byte, err error) {
	r, ok := c.(revoking)
	if !ok {
		return nil, nil
	}
	err = o.retry(ctx, func(ctx context.Context) (err error) {
		saved, err = r.SaveRevocations(ctx)
		return err
	})
	if errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrUnauthenticated) {
		return nil, nil
	}
	return saved, err
}

// restoreRevocations comes before the first write, so that no revoked token sees a restored object. It never lifts one of the cluster's own.
// A restore of some spaces or names may be an application's, into its own cluster, and so goes on if its token can't revoke, and says so.
func (r *restorer) restoreRevocations(ctx context.Context, b *Backup) error {
	c, ok := r.cluster.(revoking)
	if !ok || len(b.Revoked) == 0 {
		return nil
	}
	if has, err := r.revocationsOf(ctx, r.cluster); err != nil || bytes.Equal(has, b.Revoked) {
		return err
	}
	err := r.retry(ctx, func(ctx context.Context) error { return c.RestoreRevocations(ctx, b.Revoked) })
	if r.outcome.WithoutRevocations = errors.Is(err, client.ErrDenied) && len(r.Spaces)+len(b.Prefix) > 0; err == nil || r.outcome.WithoutRevocations {
		return nil
	}
	return fmt.Errorf("restoring the backup's revocations of tokens: %w", err)
}
