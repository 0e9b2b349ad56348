package update

import (
	"encoding/binary"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// This file encodes what transactions have done. The encoding is part of the disk and wire formats.

// An Object is a version with its name.
type Object struct {
	Name string
	register.Version
}

// A Commit is the versions that one transaction made. There is at least one, each name
// appears once, and all have the same tag. That tag's Time is the commit's revision.
type Commit []Object

// Revision rises from each of a place's commits to the next.
func (c Commit) Revision() uint64 { return c[0].Tag.Time }

// Bytes is about how much of a message the object takes.
func (o Object) Bytes() int { return len(o.Name) + len(o.Value.Data) + 48 }

func (c Commit) bytes() (n int) {
	for _, o := range c {
		n += o.Bytes()
	}
	return n
}

// after returns the commits whose revisions are later than the given one.
func after(commits []Commit, revision uint64) []Commit {
	i, _ := slices.BinarySearchFunc(commits, revision, func(c Commit, revision uint64) int {
		if c.Revision() <= revision {
			return -1
		}
		return 1
	})
	return commits[i:]
}

// tail is what a place's proposal has before its outcomes.
type tail struct {
	base     uint64   // a quorum holds every version up to this revision, or a later one of its name
	revision uint64   // every commit that follows this proposal is later
	commits  []Commit // all those after base
}

func (t *tail) encode(outcomes *outcomes) register.Value {
	size := proposalBytes(register.Version{}, outcomes) + 4*len(outcomes.recent) + 32 // a place's outcomes have marks
	for _, c := range t.commits {
		size += c.bytes()
	}
	b := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, size), t.base), t.revision)
	return valueOf(appendProposal(appendCommits(b, t.commits), register.Version{}, outcomes))
}

// decodeTail also returns the rest of the proposal, for decodeProposal. A tombstone stands for all before its ballot.
func decodeTail(proposal register.Version) (t tail, rest register.Value, ok bool) {
	if proposal.Value.Deleted || proposal.Tag.IsZero() {
		return tail{base: proposal.Tag.Time, revision: proposal.Tag.Time}, rest, true
	}
	d := decoder{b: proposal.Value.Data}
	t = tail{d.uvarint(), d.uvarint(), d.commits()}
	return t, register.Value{Data: d.b}, !d.failed
}

// ProposedCommits decodes a place's proposal: it has all the commits after the revision base.
func ProposedCommits(proposal register.Version) (base uint64, commits []Commit) {
	t, _, _ := decodeTail(proposal)
	return t.base, t.commits
}

// EncodeCommits makes one value of them, for a reply. A snapshot travels as a commit for each object.
// The value has an expiry if any of theirs has, so that a server which doesn't know the time won't pass it on.
func EncodeCommits(commits []Commit) register.Value {
	v := valueOf(appendCommits(nil, commits))
	for _, c := range commits {
		for _, o := range c {
			v.Expires = max(v.Expires, o.Value.Expires)
		}
	}
	return v
}

// DecodeCommits is the inverse of EncodeCommits. The commits have v's own bytes.
func DecodeCommits(v register.Value) []Commit { return (&decoder{b: v.Data}).commits() }

// DecodeObjects is DecodeCommits for a snapshot.
func DecodeObjects(v register.Value) []Object { return slices.Concat(DecodeCommits(v)...) }

func appendCommits(b []byte, commits []Commit) []byte {
	b = binary.AppendUvarint(b, uint64(len(commits)))
	for _, c := range commits {
		b = appendCommit(b, c)
	}
	return b
}

func appendCommit(b []byte, c Commit) []byte {
	b = binary.AppendUvarint(appendTag(b, c[0].Tag), uint64(len(c)-1))
	for _, o := range c {
		b = appendValue(appendString(b, o.Name), o.Value)
	}
	return b
}

func (d *decoder) commits() (commits []Commit) {
	for n := d.uvarint(); n > 0; n-- {
		tag, others := d.tag(), d.uvarint()
		c := make(Commit, 0, min(others, 15)+1) // a count from damaged bytes must not size it
		for uint64(len(c)) <= others && !d.failed {
			c = append(c, Object{d.string(), register.Version{Tag: tag, Value: d.value()}})
		}
		if d.failed {
			return nil
		}
		commits = append(commits, c)
	}
	return commits
}

func appendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

func (d *decoder) string() string { return string(d.bytes(d.uvarint())) }
