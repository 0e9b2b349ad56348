package server

import (
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

var errNoPlace = fmt.Errorf("%w: the prefix has no whole {tag}", api.ErrInvalid)

// Index implements api.Places.
func (s *Server) Index(prefix, after string, known []api.Hint, timeout time.Duration, done func(api.Hints)) {
	entries := make([]register.Entry, len(known))
	for i, h := range known {
		tag, _ := tags.Parse(h.Version)
		entries[i] = register.Entry{Name: h.Name, Tag: tag, Size: h.Size, Deleted: h.Deleted}
	}
	s.askPlace(prefix, done, func(shard quorum.Shard, reply func(node.Reply)) {
		s.node.Index(shard, prefix, after, entries, timeout, reply)
	})
}

// Follow implements api.Places.
func (s *Server) Follow(prefix string, cursor api.Cursor, timeout time.Duration, done func(api.Hints)) {
	req := node.Request{Op: node.Follow, Name: prefix, Cursor: feed.Cursor(cursor), Timeout: timeout}
	s.askPlace(prefix, done, func(shard quorum.Shard, reply func(node.Reply)) { s.node.DoInShard(shard, req, reply) })
}

// askPlace runs ask on the prefix's shard.
func (s *Server) askPlace(prefix string, done func(api.Hints), ask func(quorum.Shard, func(node.Reply))) {
	posted := s.loop.Post(func() {
		if !s.enter() || !s.node.Ready() {
			done(api.Hints{Err: errNotReady})
		} else if shard, ok := s.node.Sharding().OfPrefix(prefix); !ok {
			done(api.Hints{Err: errNoPlace})
		} else {
			ask(shard, func(r node.Reply) { done(hintsOf(r, host{s}.Time())) })
		}
	})
	if !posted {
		done(api.Hints{Err: errNotReady})
	}
}

func hintsOf(r node.Reply, now uint64) api.Hints {
	if r.Status != register.OK {
		return api.Hints{Err: errNoQuorum}
	}
	hints := make([]api.Hint, len(r.Entries))
	for i, e := range r.Entries {
		hints[i] = api.Hint{Name: e.Name, Version: e.Tag.Append(make([]byte, 0, tags.MaxSize)), Size: e.Size}
		hints[i].Deleted, hints[i].Agreed = e.Deleted, r.Agreed != nil && r.Agreed[i]
		hints[i].Overdue = register.Value{Expires: e.Expires}.Overdue(now)
	}
	return api.Hints{Hints: hints, More: r.More, Cursor: api.Cursor(r.Cursor), Reset: r.Reset}
}
