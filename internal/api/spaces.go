package api

import (
	"context"
	"fmt"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// Space is a named set of shards, with names of its own.
type Space = space.Space

// ErrNoSpace says that the cluster has no space of that name. It matches ErrInvalid too.
var ErrNoSpace error = refusal("no such space")

// NoSpace is ErrNoSpace for a space.
func NoSpace(name string) error { return fmt.Errorf("%w: %.80q", ErrNoSpace, name) }

// Spaces is the catalogue of a cluster's spaces.
type Spaces interface {
	// CreateSpace makes a space, and returns once it serves. Shards may be zero, and so may Number, which must
	// otherwise be the next. It is safe to repeat, and fails with ErrInvalid if the space exists with other settings.
	// With neither Home nor Regions, a new space may get Regions by their distances.
	CreateSpace(ctx context.Context, s Space) (Space, error)
	// MoveSpace changes a space's home. It returns at once, and the shards then move.
	MoveSpace(ctx context.Context, name, home string) (Space, error)
	// SetRegions changes the list of a space without a home, which may be the default one. It too returns at once.
	SetRegions(ctx context.Context, name string, regions space.Regions) (Space, error)
	// ListSpaces lists the spaces by number, from the default one. It has every space whose creation has
	// returned. If the catalogue can't be read, it returns those that the server knows, and ErrUnavailable.
	ListSpaces(ctx context.Context) ([]Space, error)
	// KnownSpaces never blocks. It may lack a new space, so ask ListSpaces before calling one unknown.
	KnownSpaces() *space.Table
}
