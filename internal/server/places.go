package server

import (
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

var errNoPlace = fmt.Errorf("%w: the prefix has no whole {tag}", api.ErrInvalid)

// Index implements api.Places.
func (s *Server) Index(prefix, after string, known []api.Hint, timeout time.Duration, done func(api.Hints)) {
	entries := make([]register.Entry, len(known))
	for i, h := range known {
		tag, _ := tags.Parse(h.Version)
		_, name := space.Split(h.Name)
		entries[i] = register.Entry{Name: name, Tag: tag, Size: h.Size, Deleted: h.Deleted}
	}
	_, after = space.Split(after)
	s.askPlace(prefix, timeout, done, func(shard quorum.Shard, prefix string, reply func(node.Reply)) {
		s.node.Index(shard, prefix, after, entries, timeout, reply)
	})
}

// Follow implements api.Places.
func (s *Server) Follow(prefix string, cursor api.Cursor, timeout time.Duration, done func(api.Hints)) {
	s.askPlace(prefix, timeout, done, func(shard quorum.Shard, prefix string, reply func(node.Reply)) {
		req := node.Request{Op: node.Follow, Name: prefix, Cursor: feed.Cursor(cursor), Timeout: timeout}
		s.node.DoInShard(shard, req, reply)
	})
}

// askPlace runs ask on a qualified prefix's shard, with the plain prefix.
func (s *Server) askPlace(qualified string, timeout time.Duration, done func(api.Hints), ask func(quorum.Shard, string, func(node.Reply))) {
	in, prefix := space.Split(qualified)
	found := func(sp *api.Space, err error) {
		if err != nil {
			done(api.Hints{Err: err})
		} else if shard, ok := quorum.ShardingOf(sp).OfPrefix(prefix); !ok {
			done(api.Hints{Err: errNoPlace})
		} else if sp.Transactions {
			done(api.Hints{Sequenced: true})
		} else {
			ask(shard, prefix, func(r node.Reply) {
				if r.Status != register.OK {
					done(api.Hints{Err: s.engine.WhyUnread(qualified)})
				} else {
					done(hintsOf(in, r, host{s}.Time(), host{s}.TimeConfirmed()))
				}
			})
		}
	}
	s.whenReady(func(err error) {
		if err != nil {
			found(nil, err)
		} else {
			s.withSpace(in, timeout, found)
		}
	})
}

func hintsOf(in string, r node.Reply, now uint64, confirmed bool) api.Hints {
	hints := make([]api.Hint, len(r.Entries), len(r.Entries)+len(r.Readable))
	for i, e := range r.Entries {
		hints[i] = api.Hint{Name: space.Qualify(in, e.Name), Version: e.Tag.Append(make([]byte, 0, tags.MaxSize)), Size: e.Size}
		hints[i].Deleted, hints[i].Agreed = e.Deleted, r.Agreed != nil && r.Agreed[i]
		hints[i].Overdue = register.Value{Expires: e.Expires}.Overdue(now)
	}
	for _, c := range r.Readable {
		v := c.Value
		h := api.Hint{Name: space.Qualify(in, c.Name), Version: c.Tag.Append(make([]byte, 0, tags.MaxSize)), Size: len(v.Data), Deleted: v.Deleted}
		if v.Expires == 0 || confirmed && !v.Overdue(now) {
			h.Readable, h.Value, h.Sum = true, v.Data, v.Sum
		}
		if h.Readable && v.Expires != 0 {
			h.Expires = time.Now().Add(time.Duration(v.Expires-now) * time.Microsecond)
		}
		hints = append(hints, h)
	}
	return api.Hints{Hints: hints, More: r.More, Cursor: api.Cursor(r.Cursor), Reset: r.Reset}
}
