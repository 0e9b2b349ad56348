package placement

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A Hotspot is what a server says while one shard has so many of its calls that it should hold less than its share (node/hotspot.go).
// It is then the last choice for a copy, as if it were nearly full. The zero value says nothing.
//
// The hot shard itself stays, since it would only take the trouble with it. So no move makes a server hot, and the plans still come to an end.
type Hotspot struct {
	Hot, Yielding bool
	Shard         quorum.Shard // that is hot
	Yields        quorum.Shard // that it would give up next, if it is Yielding
}

// heedHotspot is the server as the plan treats it. One that must give up all its shards has no hotspot.
func (s Server) heedHotspot() Server {
	if s.State != Live {
		s.Hotspot = Hotspot{}
	} else if s.Hotspot.Hot && plant.Bug != "a hot server is filled again" {
		s.Room = max(s.Room, NearlyFull)
	}
	return s
}

// keeps reports whether b has the hot shard of a server that has room for it.
func (h *holder) keeps(b *bundle) bool {
	return h.Hotspot.Hot && !h.short() && slices.Contains(b.shards, h.Hotspot.Shard)
}

func (h *holder) yields(b *bundle) bool {
	return h.Hotspot.Yielding && slices.Contains(b.shards, h.Hotspot.Yields)
}
