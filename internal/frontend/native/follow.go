package native

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A client that keeps to one place is best served by the server that holds the place,
// since its requests then need no relay. The server works out the client's place from
// its requests, and ranks the holder first in the client's advice. The client only
// follows advice, as it does anyway, and carries a cookie from one server to the next.
//
// All of this is a hint. A wrong guess, or a forged cookie, costs a hop.
const (
	// arriveAfter is how many requests in a row must name another place before the
	// client is taken to be there. Names without a hash tag don't count.
	arriveAfter = 3
	// maxDwell bounds the back-off of a client that keeps changing places.
	maxDwell = 30 * time.Second
)

// place identifies a hash tag in a space.
type place struct {
	space string
	hash  uint32 // the half of the tag's hash that decides the shard
}

func placeOf(qualified string) (p place, ok bool) {
	in, name := space.Split(qualified)
	tag := quorum.HashTag(name)
	return place{in, uint32(quorum.HashName(tag) >> 32)}, tag != ""
}

// holders returns those of the place's shard, and the one to send clients to. It has none while the map lacks its space.
func (p place) holders(m *api.ShardMap) (all []*api.Member, chosen *api.Member) {
	in := m.Spaces.Named(p.space)
	if in == nil {
		return nil, nil
	}
	shard := in.First + int(uint64(p.hash)*uint64(in.Shards)>>32)
	return m.Holders[shard], m.Holder(shard)
}

// follower is the part of a session that follows its client's place.
type follower struct {
	enabled bool

	// Only the session's Receive writes these.
	crowd     *crowd        // of the client's place; nil until it has one
	since     time.Time     // when the client came to that place, or to this server
	dwell     time.Duration // how long after that it may be moved for another place
	candidate place
	streak    int // requests in a row that named the candidate

	// The session's mutex guards these.
	resident bool        // this server holds the place, and has room for the client
	spilled  bool        // this server holds the place, but has no room
	first    *api.Member // the server to rank first, if any

	waiting atomic.Bool // the client is in a place, and neither resident nor sent on
}

// noteName learns from a request. Only Receive calls it.
func (s *session) noteName(name string) {
	f := &s.follower
	if !f.enabled {
		return
	}
	p, ok := placeOf(name)
	switch {
	case !ok:
		return
	case f.crowd != nil && f.crowd.place == p:
		if f.streak = 0; !f.waiting.Load() {
			return
		}
	case p != f.candidate:
		f.candidate, f.streak = p, 1
		return
	default:
		if f.streak++; f.streak < arriveAfter || time.Since(f.since) < f.dwell {
			return
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shardMap == nil {
		f.enabled = true
		return
	}
	walked := f.crowd == nil || f.crowd.place != p
	if walked {
		if f.crowd != nil {
			// Short stays make the next wait longer, so that a client which alternates
			// between places doesn't pay a handshake for each turn. A long stay clears it.
			f.dwell = min(max(2*f.dwell+time.Second-time.Since(f.since)/2, 0), maxDwell)
		}
		s.enter(p)
	}
	if s.locate() || walked {
		// Clients walk at different times, so they need no random wait to spread them out.
		s.sendAdvice(f.first != nil)
	}
}

func (s *session) enter(p place) {
	s.leavePlace()
	p.space = strings.Clone(p.space) // or the crowd would keep a whole name
	f := &s.follower
	f.crowd, f.since, f.streak = s.frontend.crowds.join(p), time.Now(), 0
}

func (s *session) leavePlace() {
	if f := &s.follower; f.crowd != nil {
		s.evict()
		s.frontend.crowds.leave(f.crowd)
		f.crowd, f.spilled, f.first = nil, false, nil
	}
}

func (s *session) evict() {
	if f := &s.follower; f.resident {
		f.resident = false
		f.crowd.release()
	}
}

// locate decides where a client that has a place should be, and reports whether that has changed.
func (s *session) locate() (changed bool) {
	f, m := &s.follower, s.shardMap
	first, spilled := f.first, f.spilled
	holders, holder := f.crowd.place.holders(m)
	if self := slices.IndexFunc(holders, func(h *api.Member) bool { return h.ID == s.picture.self.Id }); self >= 0 {
		f.resident = f.resident || f.crowd.admit()
		if f.first, f.spilled = holders[self], !f.resident; f.spilled {
			f.first = nil
		}
	} else {
		// A client that was resident here, or is on its way, goes wherever its place goes.
		s.evict()
		if f.first != nil || holder != nil && f.crowd.invite(s.picture.neighbours) {
			f.first = holder
		}
		f.spilled = false
	}
	f.waiting.Store(f.first == nil)
	return !sameMember(first, f.first) || spilled != f.spilled
}

// amend adds the client's place to the advice that it would otherwise get.
func (f *follower) amend(advice *pb.Advice) {
	if f.crowd == nil {
		return
	}
	advice.Cookie = cookie{f.crowd.place, f.dwell, f.spilled}.encode()
	if f.first == nil || advice.Move && f.first.ID == advice.Server.Id {
		return
	}
	others := slices.DeleteFunc(advice.Servers, func(s *pb.Server) bool { return s.Id == f.first.ID })
	advice.Servers = slices.Insert(others, 0, wireServer(*f.first))
}

// resume takes up what the client's last server knew.
func (s *session) resume(encoded []byte) {
	c, ok := parseCookie(encoded)
	if !ok || s.shardMap == nil {
		return
	}
	s.enter(c.place)
	s.follower.dwell = c.dwell
	if c.spilled {
		s.follower.crowd.markFull()
	}
	s.locate()
}

// cookie is what one server tells the next about a client, by way of the client.
type cookie struct {
	place   place
	dwell   time.Duration
	spilled bool
}

// cookieSize leaves out the name of the space, which is all the rest.
const cookieSize = 4 + 2 + 1

func (c cookie) encode() []byte {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, cookieSize), c.place.hash)
	b = binary.BigEndian.AppendUint16(b, uint16(c.dwell.Milliseconds()))
	if b = append(b, 0); c.spilled {
		b[6] = 1
	}
	return append(b, c.place.space...)
}

func parseCookie(b []byte) (c cookie, ok bool) {
	if len(b) < cookieSize || len(b) > cookieSize+space.MaxName {
		return c, false
	}
	dwell := time.Duration(binary.BigEndian.Uint16(b[4:])) * time.Millisecond
	return cookie{place{string(b[cookieSize:]), binary.BigEndian.Uint32(b)}, min(dwell, maxDwell), b[6] == 1}, true
}
