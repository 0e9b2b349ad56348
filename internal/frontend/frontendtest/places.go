package frontendtest

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// Index implements api.Places.
func (s *Store) Index(prefix, _ string, _ []api.Hint, _ time.Duration, done func(api.Hints)) {
	hints, _ := s.since(prefix, 0)
	done(hints)
}

// Follow implements api.Places.
func (s *Store) Follow(prefix string, cursor api.Cursor, _ time.Duration, done func(api.Hints)) {
	go func() {
		hints, written := s.since(prefix, cursor.Next)
		if len(hints.Hints) == 0 {
			select {
			case <-written:
			case <-time.After(awaitFor):
			}
			hints, _ = s.since(prefix, cursor.Next)
		}
		done(hints)
	}()
}

// since lists what the writes after the first so many have left under prefix.
func (s *Store) since(prefix string, writes uint64) (api.Hints, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hints := api.Hints{Cursor: api.Cursor{Log: 1, Next: s.writes}}
	for name, o := range s.objects {
		if strings.HasPrefix(name, prefix) && binary.BigEndian.Uint64(o.Version) > writes {
			hints.Hints = append(hints.Hints, api.Hint{Name: name, Version: o.Version, Size: len(o.Value), Deleted: o.Err != nil})
		}
	}
	return hints, s.written
}
