package server

import (
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// An older build would misread what this one decides about a shard. But a server that is upgraded by mistake
// can decide nothing, since older servers refuse it, and it must be able to go back.
//
// Invariant: an older disk's format is raised before the server works on a shard with a peer, or is a shard's only member.

func (s *Server) raiseFormatFor(e node.Envelope) {
	switch e.Body.(type) {
	case *register.Message, reconfig.Message:
		s.store.RaiseFormat()
	}
}

func (s *Server) raiseFormatIfAlone(r reconfig.Record) {
	if members := r.View.Newest().Members; len(members) == 1 && members[0] == s.store.ID() {
		s.store.RaiseFormat()
	}
}
