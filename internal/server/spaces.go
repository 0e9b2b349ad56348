package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/space"
)

var errNoCatalogue = fmt.Errorf("%w: this server can't tell which spaces exist, as a majority of the catalogue's servers did not answer in time", api.ErrUnavailable)

// CreateSpace implements api.Spaces, as do the next four.
func (s *Server) CreateSpace(ctx context.Context, sp api.Space) (api.Space, error) {
	sp.Far = ""
	if sp.Home != "" && s.KnownSpaces().Named(sp.Name) == nil { // a repeat succeeds, even if the home has gone dark
		var err error
		if sp.Far, err = s.farRegion(ctx, sp.Home, sp.Survive); err != nil {
			return api.Space{}, err
		}
	}
	var suggested space.Regions
	if sp.Home == "" && sp.Regions == "" && s.Ready() && s.KnownSpaces().Named(sp.Name) == nil {
		replicas := node.DefaultReplicas
		s.event(func() { replicas = s.node.Status().Copies() })
		suggested = s.chooseRegions(ctx, replicas)
	}
	return s.changeSpace(ctx, sp.Name, func(timeout time.Duration, done func(error)) func() {
		return s.node.Operator().CreateSpace(sp, suggested, timeout, done)
	})
}

func (s *Server) SetRegions(ctx context.Context, name string, regions space.Regions) (api.Space, error) {
	if name == space.Default {
		name = ""
	}
	if _, err := s.findSpace(ctx, name); err != nil {
		return api.Space{}, err
	}
	return s.changeSpace(ctx, name, func(timeout time.Duration, done func(error)) func() {
		return s.node.Operator().SetRegions(name, regions, timeout, done)
	})
}

func (s *Server) MoveSpace(ctx context.Context, name, home string) (api.Space, error) {
	if name == space.Default {
		name = ""
	}
	sp, err := s.findSpace(ctx, name)
	if err != nil {
		return api.Space{}, err
	}
	far, err := s.farRegion(ctx, home, sp.Survive)
	if err != nil {
		return api.Space{}, err
	}
	return s.changeSpace(ctx, name, func(timeout time.Duration, done func(error)) func() {
		return s.node.Operator().MoveSpace(name, home, far, timeout, done)
	})
}

func (s *Server) ListSpaces(ctx context.Context) ([]api.Space, error) {
	refreshed := make(chan bool, 1)
	if !s.Ready() || !s.event(func() { s.node.RefreshSpaces(api.DefaultTimeout, func(ok bool) { refreshed <- ok }) }) {
		return nil, errNotReady
	}
	var err error
	if ok, _ := receive(ctx, s, refreshed); !ok {
		err = errNoCatalogue
	}
	return slices.Clone(s.KnownSpaces().All()), err
}

func (s *Server) KnownSpaces() *space.Table { return s.spaces.Load() }

func (h host) SpacesChanged(t *space.Table) { h.spaces.Store(t) }

// changeSpace gives the node no longer than the caller waits, since a move that was tried again later could undo the caller's next.
func (s *Server) changeSpace(ctx context.Context, name string, change func(timeout time.Duration, done func(error)) (withdraw func())) (api.Space, error) {
	if !s.Ready() {
		return api.Space{}, errNotReady
	}
	timeout := decisionTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)*9/10)
	}
	withdraw := func() {}
	defer s.event(func() { withdraw() })
	err := s.decide(ctx, func(done func(error)) { withdraw = change(timeout, done) }, node.ErrSpaceRefused)
	if errors.Is(err, node.ErrSpaceUnanswered) {
		err = fmt.Errorf("%w: %w, as too few servers answer", api.ErrUnavailable, node.ErrSpaceUnanswered)
	}
	if err != nil {
		return api.Space{}, err
	}
	return *s.KnownSpaces().Named(name), nil
}

// findSpace returns the space with this Name. It reads the catalogue before it says that there is none.
func (s *Server) findSpace(ctx context.Context, name string) (*api.Space, error) {
	if sp := s.KnownSpaces().Named(name); sp != nil {
		return sp, nil
	}
	_, err := s.ListSpaces(ctx)
	if sp := s.KnownSpaces().Named(name); sp != nil {
		return sp, nil
	} else if err == nil {
		err = api.NoSpace(name)
	}
	return nil, err
}

// withSpace is findSpace within a turn of the engine. It calls found in a turn too.
func (s *Server) withSpace(name string, timeout time.Duration, found func(*api.Space, error)) {
	if sp := s.node.Status().Spaces().Named(name); sp != nil {
		found(sp, nil)
		return
	}
	s.node.RefreshSpaces(timeout, func(ok bool) {
		switch sp := s.node.Status().Spaces().Named(name); {
		case sp == nil && ok:
			found(nil, api.NoSpace(name))
		case sp == nil:
			found(nil, errNoCatalogue)
		default: // found may call the node, so it needs an event of its own
			s.whenReady(func(err error) { found(sp, err) })
		}
	})
}

// whenReady runs f in a later turn of the engine. If the node can't take calls, f is given the reason, and may run anywhere.
func (s *Server) whenReady(f func(error)) {
	posted := s.loop.Post(func() {
		if s.enter() && s.node.Status().Ready() {
			f(nil)
		} else {
			f(errNotReady)
		}
	})
	if !posted {
		f(errNotReady)
	}
}
