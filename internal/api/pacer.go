package api

import "context"

// A Pacer decides when each request of a long read is sent, with what deadline, and whether it is repeated.
type Pacer func(ctx context.Context, send func(context.Context) error) error

type pacerKey struct{}

// WithPacer makes a client's SnapshotPlace send its requests through p.
func WithPacer(ctx context.Context, p Pacer) context.Context {
	return context.WithValue(ctx, pacerKey{}, p)
}

// Paced calls send through the context's Pacer, or just once if it has none.
func Paced(ctx context.Context, send func(context.Context) error) error {
	if p, ok := ctx.Value(pacerKey{}).(Pacer); ok {
		return p(ctx, send)
	}
	return send(ctx)
}
