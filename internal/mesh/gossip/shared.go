package gossip

import (
	"bytes"

	"github.com/hashicorp/memberlist"
)

// Shared is knowledge that a server must have before it serves anybody. Its copies, and parts of them, merge.
type Shared interface {
	Encoded() []byte
	Learn(encoded []byte) (complete bool)
}

// Tell sends a part of what is Shared to every member, in one packet that may be lost.
func (g *Gossip) Tell(part []byte) {
	list := g.current().list
	for _, m := range g.Members() {
		if m.ID != g.id() {
			_ = list.SendToAddress(memberlist.Address{Addr: m.Address, Name: m.name()}, part)
		}
	}
}

// NotifyMsg implements memberlist.Delegate.
func (s *session) NotifyMsg(part []byte) {
	if len(part) > 0 && s.g.cfg.Shared != nil {
		s.g.cfg.Shared.Learn(part)
	}
}

// withShared adds to the state that is exchanged at a join. That is JSON, which has no zero byte, and an older server takes nothing more.
func (s *session) withShared(state []byte) []byte {
	if s.g.cfg.Shared == nil || len(s.g.cfg.Shared.Encoded()) == 0 {
		return state
	}
	return append(append(state, 0), s.g.cfg.Shared.Encoded()...)
}

// takeShared undoes withShared.
func (s *session) takeShared(state []byte) []byte {
	state, shared, _ := bytes.Cut(state, []byte{0})
	s.NotifyMsg(shared)
	return state
}
