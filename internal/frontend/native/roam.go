package native

import (
	"fmt"

	"github.com/theseus-mem/theseus/internal/api"
)

// A device that changes networks leaves a connection behind, whose watches would count against its subject until
// that times out. A client that follows places watches on one connection at a time, so its next one ends them.

var errMovedOn = fmt.Errorf("%w: the client now watches on a newer connection", api.ErrUnavailable)

// clientID tells one client from others. It is zero for one that may watch on several connections.
type clientID struct {
	subject string
	key     uint32
}

// takeOverWatching is for a session's first watch. Like endWatching, it runs on the loop.
func (s *session) takeOverWatching() {
	earlier := s.frontend.watchers[s.client]
	if s.client.key == 0 || earlier != nil && earlier.number > s.number {
		return
	}
	if s.frontend.watchers == nil {
		s.frontend.watchers = make(map[clientID]*session)
	}
	if s.frontend.watchers[s.client] = s; earlier == nil {
		return
	}
	for id := range earlier.watches {
		earlier.unwatch(id)
		earlier.refuse(id, errMovedOn)
	}
}

func (s *session) endWatching() {
	if s.frontend.watchers[s.client] == s {
		delete(s.frontend.watchers, s.client)
	}
}
