package dev

import (
	"context"
	"net/http"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// createPlaza makes the example's spaces, at home in the first region. The page asks for them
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
	for _, wanted := range []space.Space{{Name: "plaza"}, {Name: "plaza-market", Transactions: true}} {
		wanted.Home, wanted.Survive, wanted.Shards = f.regions[0], space.Zone, 1
		if _, err := db.CreateSpace(ctx, wanted); err != nil {
			return err
		}
	}
	return db.Space("plaza-market").Retain(ctx, "{market}/chat", client.Retention{Keep: 100})
}
