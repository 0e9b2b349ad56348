package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Access is how clients reach a cluster of Theseus.
type Access struct {
	Target      string // as for client.Dial
	Credentials string // the folder of a secured cluster
	Routing     bool
	Spaces      []workload.Space
}

// Connect is a load.Connect. Each client has a token of its own, whose rates are counted
// but not capped, since a workload may ask anything of one connection.
func (a Access) Connect(ctx context.Context, region string, dial load.DialFunc) (load.Conn, error) {
	everything := []string{""}
	grant := auth.Grant{Read: everything, Write: everything, Spaces: []string{space.Default}, Limits: auth.Limits{RequestsPerSecond: 1 << 24, BytesPerSecond: 1 << 36}}
	for _, s := range a.Spaces {
		grant.Spaces = append(grant.Spaces, s.Name())
	}
	opts := []client.Option{client.WithRegion(region), client.WithDialer(dial)}
	if a.Routing {
		opts = append(opts, client.WithRouting(), client.Unordered()) // an application server, whose callers are independent
	}
	c, err := a.dial(ctx, grant, opts...)
	if err != nil {
		return nil, err
	}
	return conn{c}, nil
}

// MakeSpaces makes those that the cluster doesn't have yet. Changes of the catalogue restart each other,
// so all callers but one should give it some time, in which they only look.
func (a Access) MakeSpaces(ctx context.Context, patience time.Duration) error {
	if len(a.Spaces) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	db, err := a.dial(ctx, auth.Grant{Admin: true})
	if err != nil {
		return err
	}
	defer db.Close()
	for _, s := range a.Spaces {
		wanted := client.SpaceInfo{Name: s.Name(), Home: s.Home, Survive: s.Survive, Transactions: s.Transactions}
		if err := makeSpace(ctx, db, wanted, time.Now().Add(patience)); err != nil {
			return fmt.Errorf("making the space %s: %w", s.Name(), err)
		}
	}
	return nil
}

func makeSpace(ctx context.Context, db *client.Client, wanted client.SpaceInfo, from time.Time) error {
	same := func(s client.SpaceInfo) bool {
		return s.Name == wanted.Name && s.Home == wanted.Home && s.Survive == wanted.Survive && s.Transactions == wanted.Transactions
	}
	for ; ; wait.Sleep(ctx, time.Second) {
		spaces, err := db.Spaces(ctx)
		if err == nil && slices.ContainsFunc(spaces, same) {
			return nil
		}
		if !time.Now().Before(from) {
			if _, err = db.CreateSpace(ctx, wanted); err == nil || errors.Is(err, client.ErrInvalid) {
				return err
			}
		}
		if ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}

// LocateData sets w's DataRegions to the cluster's, so that the floor comes from where the copies are.
func (a Access) LocateData(ctx context.Context, w *workload.Workload) error {
	wanted := w.DataRegions.Regions()
	if wanted == "" && len(w.Regions) <= placement.ChosenRegions {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	db, err := a.dial(ctx, auth.Grant{Admin: true})
	if err != nil {
		return err
	}
	defer db.Close()
	status, err := db.Status(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("finding the default space's regions: %w", err)
	case wanted != "" && wanted != status.Regions:
		return fmt.Errorf("the default space is not in the workload's data_regions; run 'theseus space move default --regions %s'", string(wanted))
	case !w.HasRegions(status.Regions.Names()):
		return fmt.Errorf("the default space is in %s, and the workload lacks one of those regions", status.Regions)
	}
	w.DataRegions = status.Regions.Names()
	return nil
}

func (a Access) dial(ctx context.Context, grant auth.Grant, opts ...client.Option) (*client.Client, error) {
	if a.Credentials != "" {
		grant.Subject, grant.Expires = "bench-"+rand.Text(), time.Now().Add(7*24*time.Hour)
		token, err := credentials.Token(a.Credentials, grant)
		if err != nil {
			return nil, err
		}
		opts = append(opts, client.WithCAFile(filepath.Join(a.Credentials, credentials.CAFile)), client.WithToken(token))
	}
	return client.Dial(ctx, a.Target, opts...)
}

type conn struct{ *client.Client }

func (c conn) in(qualified string) (db *client.Client, name string) {
	in, name := space.Split(qualified)
	if in == "" {
		return c.Client, name
	}
	return c.Space(in), name
}

func (c conn) Get(ctx context.Context, name string) (value, version []byte, err error) {
	db, name := c.in(name)
	object, err := db.Get(ctx, name)
	return object.Value, object.Version, err
}

func (c conn) Add(ctx context.Context, name string, delta int64) (int64, error) {
	db, name := c.in(name)
	return db.Add(ctx, name, delta)
}

func (c conn) Swap(ctx context.Context, name string, version, value []byte) ([]byte, error) {
	db, name := c.in(name)
	_, err := db.Put(ctx, name, value, client.IfVersion(version))
	if failed, ok := errors.AsType[*client.ConditionError](err); ok {
		return failed.Current.Value, err
	}
	return nil, err
}

func (c conn) Put(ctx context.Context, name string, value []byte, ttl time.Duration) error {
	var opts []client.WriteOption
	if ttl > 0 {
		opts = append(opts, client.TTL(ttl))
	}
	db, name := c.in(name)
	_, err := db.Put(ctx, name, value, opts...)
	return err
}

func (c conn) Native() *client.Client { return c.Client }

func (c conn) Server() string { return c.LastServer().Address }
