package mesh

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

// A server speaks wireVersion, and can talk to those from oldestWireVersion on. Raising the second makes an
// upgrade stop the whole cluster, and gossip's packets must then get a new format too.
const (
	wireVersion       = 10
	oldestWireVersion = 10
)

// step counts the three messages of a handshake.
type step uint8

const (
	stepHello   step = iota // the dialler's Hello
	stepAnswer              // the other's Hello, and its verdict
	stepVerdict             // the dialler's verdict
)

// greeting is a message of a handshake. It is JSON, so that servers of any two
// versions can at least exchange their identities and the reason for a refusal.
type greeting struct {
	Version, Oldest int
	Understands     Version `json:",omitempty"` // see understands
	Step            step
	Hello           Hello
	Address         string
	Want            quorum.ServerID `json:",omitempty"` // whom the dialler expects
	Lane            Lane            `json:",omitempty"`
	Link            uint64          `json:",omitempty"`
	Refusal         string          `json:",omitempty"`
	Seen            rollback.Mark   `json:",omitzero"`  // of the receiver's disk
	Stamps          bool            `json:",omitempty"` // the sender knows kindTime
	Clock           clock.Reading
	Dial            dialRequest `json:",omitzero"` // see dialback.go
	DialError       string      `json:",omitempty"`

	askedAt, readAt time.Duration // when the receiver sent the step before this one, and read this
}

var (
	errRefused = errors.New("refused")
	refusals   = map[string]error{"foreign": ErrForeign, "forgotten": ErrForgotten, "version": ErrWireVersion}
)

func refusalOf(err error) string {
	if err == nil {
		return ""
	}
	for name, kind := range refusals {
		if errors.Is(err, kind) {
			return name
		}
	}
	return errRefused.Error()
}

func (m *Mesh) greeting(s step) greeting {
	return greeting{Version: wireVersion, Oldest: oldestWireVersion, Understands: latestVersion, Stamps: true, Step: s, Hello: m.hello(), Address: m.gossip.Address().String()}
}

// encode appends a checksum. Without it, one flipped bit in the lineage could make a
// healthy disk look rolled back, and it would be set aside.
func (g greeting) encode() []byte {
	b, _ := json.Marshal(g) // plain data
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func parseGreeting(b []byte) (g greeting, err error) {
	end := len(b) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return g, errors.New("damaged greeting")
	}
	if err := json.Unmarshal(b[:end], &g); err != nil {
		return g, fmt.Errorf("greeting: %w", err)
	}
	marks := len(g.Hello.Lineage)
	if g.Hello.ID == 0 || marks == 0 || marks > rollback.MaxLineage || len(g.Hello.Side.Recoveries) > rollback.MaxRecoveries || g.Step > stepVerdict || g.Lane >= laneCount {
		return g, errors.New("malformed greeting")
	}
	return g, nil
}

// respond takes one step of a handshake. It returns the reply, which the caller must
// send unless theirs was the last step, and an error if either end has refused.
func (m *Mesh) respond(theirs greeting) (greeting, error) {
	var ours error
	switch {
	case theirs.Step == stepVerdict:
	case !m.compatible(theirs):
		ours = ErrWireVersion
	case m.uninvited(theirs.Hello.Cluster):
		ours = errRefused
	default:
		ours = m.cfg.Handler.Admit(theirs.Hello)
	}
	reply := m.greeting(theirs.Step + 1)
	reply.Lane, reply.Link, reply.Refusal = theirs.Lane, theirs.Link, refusalOf(ours)
	if m.cfg.Seen != nil && (ours == nil || errors.Is(ours, ErrForgotten)) {
		reply.Seen = m.cfg.Seen(theirs.Hello.ID)
	}
	return reply, errors.Join(ours, m.refusedBy(theirs))
}

// uninvited reports whether this server has no cluster, and was not told to join this one. The refusal has no reason, as the caller has done no wrong.
func (m *Mesh) uninvited(cluster uint64) bool { return m.cluster.Load() == 0 && !m.MayJoin(cluster) }

// toldTo is no less than any progress that this process remembers having told a peer. The comparison
// is made here and not at the peer, where a greeting may be overtaken by a frame on another link.
func (m *Mesh) toldTo(id quorum.ServerID) uint64 {
	progress := m.cfg.Handler.Progress()
	if p := m.peer(id); p != nil {
		return min(progress, p.told.Load()) // so that commits made since a resume hide nothing
	}
	return progress
}

// ForgottenError is ErrForgotten, with the point at which the peer last saw the disk.
type ForgottenError struct{ Seen rollback.Mark }

func (*ForgottenError) Error() string { return ErrForgotten.Error() }
func (*ForgottenError) Unwrap() error { return ErrForgotten }

// refusedBy tells the handler of a refusal that has a reason. A mark from this server's future is one.
func (m *Mesh) refusedBy(theirs greeting) error {
	if theirs.Seen.Beyond(m.cfg.Self.Lineage.Running().Boot, m.toldTo(theirs.Hello.ID)) {
		theirs.Refusal = refusalOf(ErrForgotten)
	}
	if theirs.Refusal == "" {
		return nil
	}
	kind, ok := refusals[theirs.Refusal]
	if !ok {
		return errRefused
	}
	if errors.Is(kind, ErrForgotten) {
		kind = &ForgottenError{theirs.Seen}
	}
	why := fmt.Errorf("refused by server %s at %s: %w", theirs.Hello.ID, theirs.Address, kind)
	m.cfg.Handler.Refused(theirs.Hello, why)
	return why
}
