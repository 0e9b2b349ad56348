package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// diskFormat is the version of all that this file describes, and of the records and internal objects kept in it.
// A disk of oldestFormat is read as it is, and keeps its number until RaiseFormat. Any other is refused.
const diskFormat, oldestFormat = 6, 5

var (
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// frame is the unit of both the log and the checkpoint. In the log it is one commit, or some values of a large one.
//
//	marker, owner, progress, body's length, changes' length, body's CRC, CRC | body | changes
//
// The last CRC covers the header and the changes, but not the body. So a damaged value costs no tag.
type frame struct {
	// marker is random. It is new for each start's log and for each checkpoint, and no client
	// can learn it. So the bytes of a value, or of an earlier life of the file, can't pass for a frame.
	marker   uint64
	owner    uint32 // in the log, the segment's number; in a checkpoint, the shard
	progress uint64

	body, changes []byte
	bodySum       uint32
	offset        int // in the bytes that it was found in
}

const frameHeaderSize = 8 + 4 + 8 + 4 + 4 + 4 + 4

// beginFrame leaves room for a header. The body comes next, then the changes, and then seal.
func beginFrame(b []byte) []byte { return append(b, make([]byte, frameHeaderSize)...) }

// seal fills in the header of b, which is one whole frame.
func (f frame) seal(b []byte, bodySize int) {
	body, changes := b[frameHeaderSize:][:bodySize], b[frameHeaderSize+bodySize:]
	f.bodySum, f.changes = checksum(body), changes
	f.appendHeader(b[:0], bodySize)
}

// appendHeader needs only the body's size and its sum.
func (f frame) appendHeader(b []byte, bodySize int) []byte {
	b = be.AppendUint64(be.AppendUint32(be.AppendUint64(b, f.marker), f.owner), f.progress)
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(b, uint32(bodySize)), uint32(len(f.changes))), f.bodySum)
	return be.AppendUint32(b, crc32.Update(checksum(b), castagnoli, f.changes))
}

func (f frame) size() int         { return frameHeaderSize + len(f.body) + len(f.changes) }
func (f frame) bodyIsWhole() bool { return checksum(f.body) == f.bodySum }

// parseFrame reads the frame at the start of b, if there is a sound one.
func parseFrame(b []byte) (frame, bool) {
	r := reader{rest: b}
	f := frame{marker: r.uint64(), owner: r.uint32(), progress: r.uint64()}
	bodySize, changesSize := r.uint32(), r.uint32()
	f.bodySum = r.uint32()
	sum := r.uint32()
	f.body, f.changes = r.bytes(bodySize), r.bytes(changesSize)
	return f, !r.failed && sum == headerSum(b, f.changes)
}

// headerSum is the CRC with which a sound header ends.
func headerSum(header, changes []byte) uint32 {
	return crc32.Update(checksum(header[:frameHeaderSize-4]), castagnoli, changes)
}

// frames yields the sound frames that have the marker, and skips whatever lies between them.
func frames(data []byte, marker uint64) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		pattern := be.AppendUint64(nil, marker)
		for offset := 0; ; {
			skip := bytes.Index(data[offset:], pattern)
			if skip < 0 {
				return
			}
			f, ok := parseFrame(data[offset+skip:])
			if f.offset = offset + skip; !ok {
				offset = f.offset + 1
			} else if offset = f.offset + f.size(); !yield(f) {
				return
			}
		}
	}
}

// In the log, a frame of several pages is followed by a trailer, which is its header with every bit inverted.
func invert(b []byte) []byte {
	for i := range b {
		b[i] ^= 0xff
	}
	return b
}

// restoreHeaders puts back the header of each frame of a segment that begins on one of the bad pages.
// Those were read as zeros, so the frame is sound again unless its changes lie there too.
func restoreHeaders(data []byte, segment uint32, marker uint64, bad badSectors) {
	pattern := be.AppendUint64(nil, ^marker)
	for end := 0; ; end++ {
		skip := bytes.Index(data[end:], pattern)
		if end += skip; skip < 0 || end+frameHeaderSize > len(data) {
			return
		}
		header := invert(bytes.Clone(data[end:][:frameHeaderSize]))
		sizes := reader{rest: header[8+4+8:]}
		start := int64(end-frameHeaderSize) - int64(sizes.uint32()) - int64(sizes.uint32())
		if start >= 0 && bad.covers(place{segment, uint32(start)}, frameHeaderSize) {
			copy(data[start:], header)
		}
	}
}

type object struct {
	shard quorum.Shard
	name  string
}

// head is all that is known of a version but the bytes of its value.
type head struct {
	tag       register.Tag
	expires   uint64
	size, sum uint32
	at        place
	deleted   bool
	lost      bool // the value was damaged, and its bytes have been given up
}

// place is where a value lies in the log. An empty or lost value has the zero place.
type place struct{ segment, offset uint32 }

func (h head) entry(name string) register.Entry {
	return register.Entry{Name: name, Tag: h.tag, Size: int(h.size), Deleted: h.deleted, Damaged: h.lost, Expires: h.expires}
}

func (h head) version(data []byte) register.Version {
	return register.Version{Tag: h.tag, Value: register.Value{Data: data, Sum: h.sum, Deleted: h.deleted, Expires: h.expires}}
}

func (h head) withoutValue() head {
	h.lost, h.at = true, place{}
	return h
}

type changeKind uint8

const (
	putObject changeKind = iota + 1
	removeObject
	dropShard
	setRecord
	deleteRecord
)

// change is one step from one state of the disk to the next. It never depends on the
// state before it, so changes can be replayed over a state that has some of them already.
type change struct {
	kind changeKind
	object
	head   head
	data   []byte          // a record, or a value that has no place yet
	buffer *bufpool.Shared // of a value that was given to Put

	moved   bool   // by the cleaner
	aliasOf string // see Alias. The writer resolves it, and the log has an ordinary put
}

const (
	deletedFlag = 1 << iota
	lostFlag

	// putOverhead is the most that a put takes in a frame, besides its name and its value.
	putOverhead = 1 + 4 + 4 + 4 + tags.MaxSize + 8 + 4*4 + 1
)

func (c *change) append(b []byte) []byte {
	b = append(be.AppendUint32(be.AppendUint32(append(b, byte(c.kind)), uint32(c.shard)), uint32(len(c.name))), c.name...)
	switch h := &c.head; c.kind {
	case setRecord:
		b = appendSized(b, c.data)
	case putObject:
		var tag [tags.MaxSize]byte
		b = be.AppendUint64(appendSized(b, h.tag.Append(tag[:0])), h.expires)
		b = be.AppendUint32(be.AppendUint32(be.AppendUint32(be.AppendUint32(b, h.size), h.sum), h.at.segment), h.at.offset)
		var flags byte
		if h.deleted {
			flags |= deletedFlag
		}
		if h.lost {
			flags |= lostFlag
		}
		b = append(b, flags)
	}
	return b
}

func appendSized(b, data []byte) []byte {
	return append(be.AppendUint32(b, uint32(len(data))), data...)
}

// parseChanges visits a frame's changes in order. They share no memory with b.
func parseChanges(b []byte, visit func(*change)) error {
	var c change
	for r := (reader{rest: b}); len(r.rest) > 0; visit(&c) {
		c = change{kind: changeKind(r.byte()), object: object{quorum.Shard(r.uint32()), string(r.sized())}}
		ok := putObject <= c.kind && c.kind <= deleteRecord
		switch h := &c.head; c.kind {
		case setRecord:
			c.data = append([]byte{}, r.sized()...)
		case putObject:
			h.tag, ok = tags.Parse(r.sized())
			h.expires, h.size, h.sum, h.at = r.uint64(), r.uint32(), r.uint32(), place{r.uint32(), r.uint32()}
			flags := r.byte()
			h.deleted, h.lost, ok = flags&deletedFlag != 0, flags&lostFlag != 0, ok && flags <= deletedFlag|lostFlag
		}
		if !ok || r.failed {
			return because(ErrDamaged, "a change makes no sense")
		}
	}
	return nil
}

// reader takes fields from the front of some bytes. Past their end it gives zeros, and has failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) bytes(n uint32) (b []byte) {
	if uint64(n) > uint64(len(r.rest)) {
		r.rest, r.failed = nil, true
		return make([]byte, 8)
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

func (r *reader) byte() byte     { return r.bytes(1)[0] }
func (r *reader) uint32() uint32 { return be.Uint32(r.bytes(4)) }
func (r *reader) uint64() uint64 { return be.Uint64(r.bytes(8)) }
func (r *reader) sized() []byte  { return r.bytes(r.uint32()) }

func appendLineage(b []byte, l rollback.Lineage) []byte {
	for _, m := range l {
		b = be.AppendUint64(be.AppendUint64(be.AppendUint64(b, m.Number), m.Boot), m.Progress)
	}
	return b
}

func parseLineage(b []byte) (l rollback.Lineage, err error) {
	if len(b) == 0 || len(b)%24 != 0 {
		return nil, because(ErrDamaged, "the list of starts has %d bytes", len(b))
	}
	for ; len(b) > 0; b = b[24:] {
		l = append(l, rollback.Mark{Number: be.Uint64(b), Boot: be.Uint64(b[8:]), Progress: be.Uint64(b[16:])})
	}
	return l, nil
}
