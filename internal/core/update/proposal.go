package update

import (
	"encoding/binary"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// This file encodes what a sequencer proposes. A proposal's
// value is the object's new version, if it has one, then its outcomes, and then any losers.
// The encoding is part of the disk and wire formats. Numbers are varints, unless they are random.

func encodeProposal(v register.Version, t *outcomes) register.Value {
	return valueOf(appendProposal(make([]byte, 0, proposalBytes(v, t)), v, t))
}

// proposalBytes is about what appendProposal adds.
func proposalBytes(v register.Version, t *outcomes) int {
	return len(v.Value.Data) + 18*len(t.pages) + 32*len(t.recent) + t.totalsBytes + 96
}

func appendProposal(b []byte, v register.Version, t *outcomes) []byte {
	b = appendTag(b, v.Tag)
	v.Value.Deleted = v.Value.Deleted || v.Tag.IsZero()
	b = appendValue(b, v.Value)
	b = binary.AppendUvarint(binary.AppendUvarint(b, t.forgotten), uint64(len(t.pages)))
	for _, p := range t.pages {
		b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, p.number), p.newest)
	}
	b = appendOutcomes(b, t.recent)
	for _, l := range t.losers {
		b = append(binary.BigEndian.AppendUint64(b, uint64(l.origin)), byte(l.condition), byte(l.passed))
		if l.object != 0 {
			b[len(b)-1] |= namesObject
			b = binary.BigEndian.AppendUint64(b, l.object)
		}
	}
	return b
}

// namesObject is set in a loser's count if its object follows.
const namesObject = 1 << 7

func (d *decoder) loser() loser {
	l := loser{origin: quorum.ServerID(d.fixed()), contest: contest{condition: Condition(d.bytes(1)[0])}, passed: int(d.bytes(1)[0])}
	if l.passed&namesObject != 0 {
		l.passed, l.object = l.passed&^namesObject, d.fixed()
	}
	return l
}

func appendValue(b []byte, v register.Value) []byte {
	if v.Deleted {
		return append(b, 0)
	}
	b = binary.AppendUvarint(b, uint64(len(v.Data))+1)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(v.Sum)), v.Expires)
	return append(b, v.Data...)
}

// These take the place of Applied in an outcome.
const (
	sameBase = 1<<7 + iota // its tag differs from the one before only in RMW
	inPlace                // its tag is a revision, given as the step from the one before, and it has totals
)

// appendOutcomes leaves out the part of a tag that it shares with the one before.
func appendOutcomes(b []byte, outs []outcome) []byte {
	b = binary.AppendUvarint(b, uint64(len(outs)))
	var base register.Tag
	for _, out := range outs {
		switch b = appendTag(b, out.id); {
		case out.verdict != Applied:
			b = append(b, byte(out.verdict))
			continue
		case out.inPlace:
			b = binary.AppendVarint(append(b, inPlace), int64(out.tag.Time-base.Time))
			b, base = appendString(binary.AppendUvarint(b, out.tag.RMW), out.totals), ballotOf(out.tag)
		case ballotOf(out.tag) == base:
			b = binary.AppendUvarint(append(b, sameBase), out.tag.RMW)
		default:
			b, base = appendTag(append(b, byte(Applied)), out.tag), ballotOf(out.tag)
		}
		b = binary.AppendUvarint(binary.AppendVarint(b, out.total), out.expires)
	}
	return b
}

func appendTag(b []byte, t register.Tag) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, t.Time), uint64(t.Bump))
	return binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint64(b, t.Boot), t.Seq), t.RMW)
}

// proposedVersion is the first half of decodeProposal.
func proposedVersion(proposal register.Value) (register.Version, bool) {
	if proposal.Deleted {
		return register.Version{}, true
	}
	d := decoder{b: proposal.Data}
	v := d.version()
	return v, !d.failed
}

// decodeProposal returns the zero state for a proposal that is absent or retired.
func decodeProposal(proposal register.Value) (v register.Version, t outcomes, ok bool) {
	if proposal.Deleted || proposal.Data == nil {
		return v, t, true
	}
	d := decoder{b: proposal.Data}
	v, t.forgotten = d.version(), d.uvarint()
	for n := d.uvarint(); n > 0 && !d.failed; n-- {
		t.pages = append(t.pages, page{number: d.fixed(), newest: d.uvarint()})
	}
	for _, out := range d.outcomes() {
		t.record(out)
	}
	for len(d.b) > 0 && !d.failed {
		t.losers = append(t.losers, d.loser())
	}
	return v, t, !d.failed
}

// decoder returns zeros once it has failed.
type decoder struct {
	b      []byte
	failed bool
}

func (d *decoder) bytes(n uint64) []byte {
	if d.failed = d.failed || n > uint64(len(d.b)); d.failed {
		return make([]byte, 8)
	}
	taken := d.b[:n:n]
	d.b = d.b[n:]
	return taken
}

func (d *decoder) fixed() uint64 { return binary.BigEndian.Uint64(d.bytes(8)) }

func (d *decoder) uvarint() uint64 {
	x, n := binary.Uvarint(d.b)
	if d.failed = d.failed || n <= 0; d.failed {
		return 0
	}
	d.b = d.b[n:]
	return x
}

func (d *decoder) tag() register.Tag {
	return register.Tag{Time: d.uvarint(), Bump: uint32(d.uvarint()), Boot: d.fixed(), Seq: d.uvarint(), RMW: d.uvarint()}
}

func (d *decoder) version() register.Version {
	v := register.Version{Tag: d.tag(), Value: d.value()}
	v.Value.Deleted = v.Value.Deleted && !v.Tag.IsZero()
	return v
}

func (d *decoder) value() register.Value {
	if size := d.uvarint(); size > 0 {
		return register.Value{Sum: uint32(d.uvarint()), Expires: d.uvarint(), Data: d.bytes(size - 1)}
	}
	return register.Value{Deleted: true}
}

func (d *decoder) varint() int64 {
	zigzag := d.uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (d *decoder) outcomes() (outs []outcome) {
	var base register.Tag
	for n := d.uvarint(); n > 0 && !d.failed; n-- {
		out := outcome{id: d.tag()}
		switch kind := d.bytes(1)[0]; kind {
		case sameBase:
			out.tag = base
			out.tag.RMW = d.uvarint()
		case inPlace:
			out.tag = register.Tag{Time: base.Time + uint64(d.varint()), RMW: d.uvarint()}
			out.inPlace, out.totals, base = true, d.string(), ballotOf(out.tag)
		case byte(Applied):
			out.tag = d.tag()
			base = ballotOf(out.tag)
		default:
			outs = append(outs, outcome{id: out.id, verdict: Verdict(kind)})
			continue
		}
		out.total, out.expires = d.varint(), d.uvarint()
		outs = append(outs, out)
	}
	if d.failed {
		return nil
	}
	return outs
}
