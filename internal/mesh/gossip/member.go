package gossip

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/hashicorp/memberlist"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Member is a running server as it describes itself.
type Member struct {
	ID              quorum.ServerID
	Boot, Cluster   uint64
	Region, Address string
	Public
	State        placement.State
	Sickness     health.Sickness
	Bytes        int64
	Number       uint64 // of this boot in its disk's lineage
	Moves        uint64 // how often its address has changed in this boot
	ClockError   int64  // in seconds, by which its wall clock is ahead; zero unless that is worth a warning
	ClockDoubt   uint8  // a clock.Status
	Unreadable   bool   // it has damaged values that no peer has yet replaced
	HoldsBack    bool   // some place, which a recovery could not prove whole
	Undialable   bool   // peers have failed to dial it at its Address
	Stranded     bool   // see node.Member, as for the next four
	Unreached    placement.Unreached
	Refused      placement.Refused
	Replaces     quorum.ServerID
	Recoveries   uint64 // a count of those that it knows of; zero until its drain ends with no copy that one of them left out
	Nearest      uint32 // a hash of the name of the nearest other region, or zero
	OlderPlanner bool   // its release has not said that it knows of lists; see placement.Cluster.HasOlderPlanner
	Capacity
}

// Public is what clients and operators are told of a server.
type Public struct {
	Native, HTTP string // HOST:PORT; an empty Native means the member's Address
	Release      string
	Zone         string // empty if the server is a zone of its own
	Machine      placement.Machine
}

func (p *Public) fields() []*string { return []*string{&p.Native, &p.HTTP, &p.Release, &p.Zone} }

// Capacity is how full a server is.
type Capacity struct {
	Fullness                  uint8 // a node.Fullness, which is spread at once
	DiskPercent, NamesPercent uint8 // for operators, and spread lazily
}

// withoutSizes leaves out the figures that change all the time.
func (m Member) withoutSizes() Member {
	m.Bytes, m.DiskPercent, m.NamesPercent = 0, 0, 0
	return m
}

// Foreign reports whether two cluster ids can never be the same cluster.
func Foreign(a, b uint64) bool { return a != 0 && b != 0 && a != b }

const (
	maxRegion = 64
	// With these, the metadata fits memberlist's 512 bytes.
	maxPublic  = 150 // for each address
	maxRelease = 62

	format       = 5 // first byte of metadata and of packets; servers that refuse each other's streams must differ in it
	metaSize     = 1 + 1 + 3*8 + 3
	envelopeSize = 1 + 3*8 + 4
)

var errMalformed = errors.New("malformed gossip")

// name is the member's name in memberlist. The boot makes a restart a new node,
// which never conflicts with the old, and so does a move. The region is there because a name is all
// that the transport is told of a packet's destination.
func (m Member) name() string { return fmt.Sprintf("%s.%x.%x.%s", m.ID, m.Boot, m.Moves, m.Region) }

func parseName(name string) (m Member, err error) {
	parts := strings.SplitN(name, ".", 4)
	if len(parts) != 4 {
		return m, errMalformed
	}
	m.Region = parts[3]
	if m.ID, err = quorum.ParseServerID(parts[0]); err != nil {
		return m, err
	}
	if m.Boot, err = strconv.ParseUint(parts[1], 16, 64); err != nil {
		return m, err
	}
	m.Moves, err = strconv.ParseUint(parts[2], 16, 64)
	return m, err
}

func (m Member) meta() []byte {
	b := []byte{format, byte(m.State) | byte(m.Sickness.Cause)<<3 | flag(m.Sickness.Cut)<<6 | flag(m.Sickness.Lasting)<<7}
	b = binary.BigEndian.AppendUint64(b, m.Cluster)
	b = binary.BigEndian.AppendUint64(b, m.Number)
	b = binary.BigEndian.AppendUint64(b, uint64(m.Bytes))
	b = append(b, m.Fullness, m.DiskPercent, m.NamesPercent)
	for _, field := range m.Public.fields() {
		b = append(append(b, byte(len(*field))), *field...)
	}
	b = append(binary.AppendVarint(b, m.ClockError), m.ClockDoubt, flag(m.Unreadable)|flag(m.HoldsBack)<<1|flag(!m.OlderPlanner)<<7, flag(m.Stranded)|flag(m.Sickness.Lagging)<<1|flag(m.Sickness.Hung)<<2|flag(m.Undialable)<<3|flag(m.Sickness.Strained)<<4)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(m.Replaces)), m.Recoveries)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(m.Unreached)), m.Nearest)
	b = append(binary.BigEndian.AppendUint32(b, uint32(m.Machine)), 0, 0, 0, 0) // retired, but peers find the fields by their offsets
	if m.Refused == "" {
		return b
	}
	return append(append(b, byte(len(m.Refused))), m.Refused...)
}

// fit shortens the one field for which long addresses may leave no room.
func (m *Member) fit() {
	if m.Refused != "" {
		m.Refused = m.Refused.Within(len(m.Refused) + memberlist.MetaMaxSize - len(m.meta()))
	}
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// parseNode ignores bytes after those it knows, which leaves room for more.
func parseNode(n *memberlist.Node) (Member, error) {
	m, err := parseName(n.Name)
	b := n.Meta
	if err != nil || len(b) < metaSize || b[0] != format {
		return Member{}, errMalformed
	}
	if state := placement.State(b[1] & 7); state < placement.Absent { // any other counts as Waiting
		m.State = state
	}
	m.Sickness = health.Sickness{Cause: health.Cause(b[1] >> 3 & 7), Cut: b[1]>>6&1 == 1, Lasting: b[1]>>7 == 1}
	m.Cluster = binary.BigEndian.Uint64(b[2:])
	m.Number = binary.BigEndian.Uint64(b[10:])
	m.Bytes = int64(binary.BigEndian.Uint64(b[18:]))
	m.Capacity, b = Capacity{b[26], b[27], b[28]}, b[metaSize:]
	for _, field := range m.Public.fields() {
		if len(b) == 0 || len(b) <= int(b[0]) {
			return Member{}, errMalformed
		}
		*field, b = string(b[1:][:b[0]]), b[1:][b[0]:]
	}
	rest := bytes.NewReader(b)
	var flags [3]byte
	var replaces uint64
	var errs [4]error
	m.ClockError, errs[0] = binary.ReadVarint(rest)
	_, errs[1] = io.ReadFull(rest, flags[:])
	replaces, errs[2] = binary.ReadUvarint(rest)
	if m.Recoveries, errs[3] = binary.ReadUvarint(rest); errors.Join(errs[:]...) != nil {
		return Member{}, errMalformed
	}
	m.ClockDoubt, m.Unreadable, m.Stranded, m.Replaces = flags[0], flags[1]&1 == 1, flags[2]&1 == 1, quorum.ServerID(replaces)
	m.HoldsBack, m.Undialable, m.OlderPlanner = flags[1]&2 != 0, flags[2]&8 != 0, flags[1]>>7 == 0
	m.Sickness.Lagging, m.Sickness.Hung, m.Sickness.Strained = flags[2]>>1&1 == 1, flags[2]>>2&1 == 1, flags[2]>>4&1 == 1
	if b = b[len(b)-rest.Len():]; len(b) >= 12 {
		m.Unreached, m.Nearest = placement.Unreached(binary.BigEndian.Uint64(b)), binary.BigEndian.Uint32(b[8:])
	}
	if b = b[min(len(b), 12):]; len(b) >= 8 {
		m.Machine = placement.Machine(binary.BigEndian.Uint32(b))
	}
	if len(b) > 8 {
		m.Refused = placement.Refused(b[9:]).Within(int(b[8]))
	}
	m.Address = n.Address()
	return m, nil
}

// envelope precedes every packet, so that a stranger at a reused address hears
// nothing and two members can tell that their lists differ.
type envelope struct {
	from, to quorum.ServerID
	cluster  uint64
	digest   uint32
}

func (e envelope) wrap(packet []byte) []byte {
	b := append(make([]byte, 0, envelopeSize+len(packet)), format)
	b = binary.BigEndian.AppendUint64(b, uint64(e.from))
	b = binary.BigEndian.AppendUint64(b, uint64(e.to))
	b = binary.BigEndian.AppendUint64(b, e.cluster)
	return append(binary.BigEndian.AppendUint32(b, e.digest), packet...)
}

func unwrap(b []byte) (envelope, []byte, error) {
	if len(b) <= envelopeSize || b[0] != format {
		return envelope{}, nil, errMalformed
	}
	return envelope{
		from:    quorum.ServerID(binary.BigEndian.Uint64(b[1:])),
		to:      quorum.ServerID(binary.BigEndian.Uint64(b[9:])),
		cluster: binary.BigEndian.Uint64(b[17:]),
		digest:  binary.BigEndian.Uint32(b[25:]),
	}, b[envelopeSize:], nil
}
