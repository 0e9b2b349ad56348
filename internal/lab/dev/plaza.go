package dev

import (
	"context"
	"net/http"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// createPlaza makes the example's space, at home in the first region. The page asks for it
// on its first visit, so a cluster whose plaza nobody opens has only the default space.
func (f *fleet) createPlaza(r *http.Request) error {
	s := f.pick()
	if s == nil {
		return errNoServer
	}
	ctx, cancel := context.WithTimeout(r.Context(), startTimeout)
	defer cancel()
	db, err := s.Dial(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	_, err = db.CreateSpace(ctx, space.Space{Name: "plaza", Home: f.regions[0], Survive: space.Zone, Shards: 1})
	return err
}
