package frontend

import (
	"context"
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A pool's slots are held by spaces if they are for listings, and otherwise by subjects.
const (
	// MaxSlowCalls is how many slots of a pool one holder may have.
	MaxSlowCalls = 64
	// Once crowdedPool slots are taken, the rest are kept for holders with fewer than modestSlowCalls.
	crowdedPool, modestSlowCalls = 2 * MaxSlowCalls, 4
	poolSlots                    = 8 * MaxSlowCalls
)

// SlowCalls bounds the calls under way that take a goroutine each. The zero value is ready.
type SlowCalls struct {
	mu    sync.Mutex
	taken [operation.Pools]int
	held  map[holder]int
}

type holder struct {
	pool operation.Pool
	name string
}

// Begin admits a survey or a command as Pass.Begin does, and gives it a slot. It must be ended, once.
func (s *SlowCalls) Begin(pass *auth.Pass, op *operation.Operation) (end func(), err error) {
	if err := pass.Begin(op, ""); err != nil {
		return nil, err
	}
	h := holder{op.Pool, pass.Subject()}
	if pass != nil && pass.Grants(auth.Admin, "") {
		h.pool = operation.Operators
	}
	if !s.take(h) {
		pass.End(op)
		return nil, ErrBusy
	}
	return func() { s.give(h); pass.End(op) }, nil
}

func (s *SlowCalls) take(h holder) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	own, all := s.held[h], s.taken[h.pool]
	if own >= MaxSlowCalls || own >= modestSlowCalls && all >= crowdedPool || all >= poolSlots {
		return false
	}
	if s.held == nil {
		s.held = map[holder]int{}
	}
	s.held[h]++
	s.taken[h.pool]++
	return true
}

func (s *SlowCalls) give(h holder) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken[h.pool]--
	if s.held[h]--; s.held[h] == 0 {
		delete(s.held, h)
	}
}

// List returns a page within the limits. A limit of zero means the default.
func (s *SlowCalls) List(ctx context.Context, pass *auth.Pass, all api.Objects, prefix, cursor string, limit int) (api.Page, error) {
	if err := ValidateList(prefix, cursor); err != nil {
		return api.Page{}, err
	}
	return pass.Objects(pooled{all, s}).List(ctx, prefix, cursor, api.PageLimit(limit))
}

// pooled lies beneath a pass, so that a listing which that refuses takes no slot.
type pooled struct {
	api.Objects
	calls *SlowCalls
}

func (p pooled) List(ctx context.Context, prefix, cursor string, limit int) (api.Page, error) {
	in, _ := space.Split(prefix)
	h := holder{operation.List.Pool, in}
	if !p.calls.take(h) {
		return api.Page{}, ErrBusy
	}
	defer p.calls.give(h)
	return p.Objects.List(ctx, prefix, cursor, limit)
}
