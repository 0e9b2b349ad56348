package native

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A device that changes networks leaves a connection behind, whose watches would count against its subject until
// that times out. A client that follows places watches on one connection at a time, so its next one ends them.

var errMovedOn = fmt.Errorf("%w: the client now watches on a newer connection", api.ErrUnavailable)

// clientID tells one client from others. It is zero for one that may watch on several connections.
type clientID struct {
	subject string
	key     uint32
}

// watchers has the latest session of each client to have watched.
type watchers struct {
	mu       sync.Mutex
	sessions map[clientID]*session
}

// add is for a session's first watch. It returns the session that s replaces, or nil.
func (w *watchers) add(s *session) (earlier *session) {
	if s.client.key == 0 {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if earlier = w.sessions[s.client]; earlier != nil && earlier.number > s.number {
		return nil
	}
	if w.sessions == nil {
		w.sessions = make(map[clientID]*session)
	}
	w.sessions[s.client] = s
	return earlier
}

func (w *watchers) remove(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sessions[s.client] == s {
		delete(w.sessions, s.client)
	}
}

// takeOver ends an earlier session's watches, and then starts this one's first, which may need their room. Later requests wait for that.
// The work is posted, since a helper may be in the other session's Receive.
func (s *session) takeOver(earlier *session, req *pb.Request, cost int) error {
	first := new(pb.Request) // req points into the input
	encoded, err := req.MarshalVT()
	if err := cmp.Or(err, first.UnmarshalVT(encoded)); err != nil {
		return err
	}
	s.conn.Pause()
	s.frontend.loop.Post(func() {
		defer s.conn.Resume()
		for id := range earlier.watches {
			earlier.unwatch(id)
			earlier.refuse(id, errMovedOn)
		}
		if s.stopped {
			return
		}
		if err := s.startWatch(first, cost); errors.Is(err, api.ErrUnauthenticated) {
			s.stopReading(err)
		} else if err != nil {
			s.refuse(first.Id, err)
		}
	})
	return nil
}
