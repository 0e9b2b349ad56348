package client

import (
	"context"
	"fmt"
	"sync"
)

// errOutdated ends a request whose calls go back to their queue.
var errOutdated = fmt.Errorf("%w: a call that the request stood for has ended", ErrUnavailable)

// sharedRequest is a request that may outlive a call that it carries: that of merged writes, or of a follower.
// It keeps the rule that a call which has ended is never sent. Once one has, the request goes out again only
// to settle an attempt that is in doubt. Otherwise it fails with errOutdated, and is made anew for the other calls.
//
// A nil sharedRequest stands for a request that ends with its only call.
type sharedRequest struct {
	mu       sync.Mutex
	outdated bool // a call that it carries has ended
	sent     bool // an attempt is under way, in doubt or applied
}

type sharedRequestKey struct{}

func (s *sharedRequest) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedRequestKey{}, s)
}

func sharedRequestOf(ctx context.Context) *sharedRequest {
	s, _ := ctx.Value(sharedRequestKey{}).(*sharedRequest)
	return s
}

// leave is for a call that gives up. It reports whether the call may take effect all the same.
func (s *sharedRequest) leave() (sent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outdated = true
	return s.sent
}

// begin reports whether an attempt may be made.
func (s *sharedRequest) begin(inDoubt bool) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent = inDoubt || !s.outdated
	return s.sent
}

// failed notes that an attempt has ended without success.
func (s *sharedRequest) failed(inDoubt bool) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent = inDoubt
}
