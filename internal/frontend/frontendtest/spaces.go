package frontendtest

import (
	"cmp"
	"context"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

var onlyTheDefault = space.NewTable(api.Space{Shards: 1})

// CreateSpace implements api.Spaces, as does the rest of this file. It checks nothing.
func (s *Server) CreateSpace(_ context.Context, sp api.Space) (api.Space, error) {
	sp.Shards = max(sp.Shards, 1)
	s.cluster.spaces.Store(space.NewTable(append(slices.Clone(s.KnownSpaces().All()), sp)...))
	return *s.KnownSpaces().Named(sp.Name), nil
}

func (s *Server) MoveSpace(context.Context, string, string) (api.Space, error) {
	return api.Space{}, api.ErrInvalid
}

func (s *Server) SetRegions(context.Context, string, space.Regions) (api.Space, error) {
	return api.Space{}, api.ErrInvalid
}

func (s *Server) ListSpaces(context.Context) ([]api.Space, error) {
	if !s.Ready() {
		return nil, api.ErrNotReady
	}
	return slices.Clone(s.KnownSpaces().All()), nil
}

func (s *Server) KnownSpaces() *space.Table { return cmp.Or(s.cluster.spaces.Load(), onlyTheDefault) }
