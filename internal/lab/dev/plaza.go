package dev

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/examples/plaza"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// tokenLife is longer than anybody leaves a tab open on a throwaway cluster.
const tokenLife = 30 * 24 * time.Hour

// enterPlaza is the example's login service. It gives no token if the cluster needs none.
func (f *fleet) enterPlaza(w http.ResponseWriter, r *http.Request) {
	id, may := plaza.NewVisitor()
	token, err := f.sign(auth.Grant{
		Subject: id, Read: may.Read, Write: may.Write, Own: may.Own, Add: may.Add, Append: may.Append,
		Limits: auth.Limits{ValueBytes: 2048, NewNamesPerSecond: 50},
	})
	if err == nil {
		err = f.openPlaza(r.Context())
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]string{"id": id, "token": token}) // a failure means that the page has gone
}

func (f *fleet) sign(g auth.Grant) (string, error) {
	if f.cluster.Credentials() == "" {
		return "", nil
	}
	g.Expires, g.Spaces = time.Now().Add(tokenLife), []string{plaza.Space, plaza.MarketSpace}
	return credentials.Token(f.cluster.Credentials(), g)
}

// openPlaza makes the example's spaces, at home in the first region, and starts its backend. That waits
// for the first visit, so a cluster whose plaza nobody opens has only the default space.
func (f *fleet) openPlaza(ctx context.Context) error {
	f.opening.Lock()
	defer f.opening.Unlock()
	if f.hasPlaza || f.life.Err() != nil {
		return f.life.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := f.createSpaces(ctx); err != nil {
		return err
	}
	opts := []client.Option{client.WithRegion(f.regions[0]), client.WithWarnings(func(string) {})}
	if f.cluster.Credentials() != "" {
		opts = append(opts, client.WithTokenSource(func(context.Context) (string, error) {
			return f.sign(auth.Grant{Subject: plaza.Backend, Read: []string{""}, Write: []string{""}})
		}))
	}
	db, err := client.Dial(ctx, f.cluster.Target(), f.cluster.Login(opts...)...)
	if err != nil {
		return err
	}
	f.hasPlaza = true
	f.workers.Go(func() {
		defer db.Close()
		plaza.ServeOrders(f.life, db.Space(plaza.MarketSpace))
	})
	return nil
}

func (f *fleet) createSpaces(ctx context.Context) error {
	s := f.pick()
	if s == nil {
		return errNoServer
	}
	db, err := s.Dial(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	for _, wanted := range []space.Space{{Name: plaza.Space}, {Name: plaza.MarketSpace, Transactions: true}} {
		wanted.Home, wanted.Survive, wanted.Shards = f.regions[0], space.Zone, 1
		if _, err := db.CreateSpace(ctx, wanted); err != nil {
			return err
		}
	}
	return plaza.OpenMarket(ctx, db.Space(plaza.MarketSpace))
}
