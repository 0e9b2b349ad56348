package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// diskFormat is the version of all that this file describes, and of the records kept
// in it. A disk of any other format is refused.
const diskFormat = 4

// A key's first byte says what it holds. An object has two keys, and its head (the
// tag, size and checksum) is under both. So a start can list every object without
// reading a value, a read needs only one key, and either head can stand in for the other.
const (
	sumsSpace    = 'd' // the digest by shard (sums.go), rewritten by every commit
	headSpace    = 'h' // shard, name: head
	lineageSpace = 'l' // the Lineage
	recordSpace  = 'r' // name: opaque bytes
	stateSpace   = 's' // state, rewritten by every commit
	valueSpace   = 'v' // shard, name: head, then the value's bytes unless they are in a pack
	spareSpace   = 'w' // a key of the lineage, a record or the state: the same again (spare.go)
)

var (
	lineageKey = []byte{lineageSpace}
	sumsKey    = []byte{sumsSpace}
	stateKey   = []byte{stateSpace}
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func appendObjectKey(b []byte, space byte, shard quorum.Shard, name string) []byte {
	return append(be.AppendUint32(append(b, space), uint32(shard)), name...)
}

func parseObjectKey(key []byte) (quorum.Shard, string, error) {
	if len(key) < 5 {
		return 0, "", because(ErrDamaged, "key %q is too short", key)
	}
	return quorum.Shard(be.Uint32(key[1:])), string(key[5:]), nil
}

// head is a version's metadata: everything but the bytes of its value.
type head struct {
	tag       register.Tag
	size, sum uint32
	deleted   bool
	lost      bool // the value was damaged, and its bytes have been dropped
	expires   uint64
	at        place
}

// A head is a tag without its RMW, a size, a sum, one of these kinds, a place if
// it is packed, the tag's RMW if the kind has the bit withRMW, the expiry if it has
// the bit withExpiry, and a checksum.
const (
	plainHead = iota
	deletedHead
	packedHead
	lostHead

	withRMW    = 1 << 7
	withExpiry = 1 << 6

	kindAt     = tags.PlainSize + 4 + 4
	headSize   = kindAt + 1 + 4
	placeSize  = 4 + 4
	rmwSize    = 8
	expirySize = 8
)

func headOf(v register.Version, at place) head {
	return head{tag: v.Tag, size: uint32(len(v.Value.Data)), sum: v.Value.Sum, deleted: v.Value.Deleted, lost: v.Value.Damaged, expires: v.Value.Expires, at: at}
}

func (h head) packed() bool { return h.at != place{} }

func (h head) entry(name string) register.Entry {
	return register.Entry{Name: name, Tag: h.tag, Size: int(h.size), Deleted: h.deleted, Damaged: h.lost, Expires: h.expires}
}

func (h head) damagedVersion() register.Version {
	return register.Version{Tag: h.tag, Value: register.Value{Damaged: true}}
}

// version checks data against the head.
func (h head) version(data []byte) (register.Version, error) {
	if h.lost {
		return register.Version{}, because(ErrBadValue, "its bytes could not be read, and were dropped")
	}
	if len(data) != int(h.size) || crc32.Checksum(data, castagnoli) != h.sum {
		return register.Version{}, because(ErrBadValue, "it fails its checksum")
	}
	if len(data) == 0 {
		data = nil
	}
	return register.Version{Tag: h.tag, Value: register.Value{Data: data, Sum: h.sum, Deleted: h.deleted, Expires: h.expires}}, nil
}

// append ends with a checksum that covers the object's shard and name too, so
// that one object's bytes can't pass for another's.
func (h head) append(b, key []byte) []byte {
	start, plain := len(b), h.tag
	plain.RMW = 0
	b = be.AppendUint32(be.AppendUint32(plain.Append(b), h.size), h.sum)
	switch {
	case h.packed():
		b = be.AppendUint32(be.AppendUint32(append(b, packedHead), h.at.pack), h.at.offset)
	case h.lost:
		b = append(b, lostHead)
	case h.deleted:
		b = append(b, deletedHead)
	default:
		b = append(b, plainHead)
	}
	if h.tag.RMW != 0 {
		b[start+kindAt] |= withRMW
		b = be.AppendUint64(b, h.tag.RMW)
	}
	if h.expires != 0 {
		b[start+kindAt] |= withExpiry
		b = be.AppendUint64(b, h.expires)
	}
	return be.AppendUint32(b, headSum(key, b[start:]))
}

func headSum(key, fields []byte) uint32 {
	return crc32.Update(crc32.Checksum(key[1:], castagnoli), castagnoli, fields)
}

// parseHead checks the head at the start of b, and returns what follows it.
func parseHead(key, b []byte) (h head, rest []byte, err error) {
	size, kind, hasRMW, hasExpiry := headSize, byte(plainHead), false, false
	if len(b) > kindAt {
		kind, hasRMW, hasExpiry = b[kindAt]&^(withRMW|withExpiry), b[kindAt]&withRMW != 0, b[kindAt]&withExpiry != 0
	}
	if kind == packedHead {
		size += placeSize
	}
	rmwAt := size - 4
	if hasRMW {
		size += rmwSize
	}
	if hasExpiry {
		size += expirySize
	}
	if len(b) < size || kind > lostHead || be.Uint32(b[size-4:]) != headSum(key, b[:size-4]) {
		return head{}, nil, because(ErrDamaged, "the tag of %q fails its checksum", key)
	}
	h.tag, _ = tags.Parse(b[:tags.PlainSize])
	if hasRMW {
		if h.tag.RMW = be.Uint64(b[rmwAt:]); h.tag.RMW == 0 {
			return head{}, nil, because(ErrDamaged, "the tag of %q is malformed", key)
		}
	}
	if hasExpiry {
		if h.expires = be.Uint64(b[size-4-expirySize:]); h.expires == 0 {
			return head{}, nil, because(ErrDamaged, "the expiry of %q is malformed", key)
		}
	}
	h.size, h.sum, h.deleted = be.Uint32(b[kindAt-8:]), be.Uint32(b[kindAt-4:]), kind == deletedHead
	h.lost = kind == lostHead
	if kind == packedHead {
		h.at = place{be.Uint32(b[kindAt+1:]), be.Uint32(b[kindAt+5:])}
		if h.at.pack == 0 {
			return head{}, nil, because(ErrDamaged, "the value of %q is in no pack", key)
		}
	}
	return h, b[size:], nil
}

// state says whose commit this is, which one, and what the disk holds after it.
type state struct {
	id               quorum.ServerID
	progress, digest uint64
}

func (s state) append(b []byte) []byte {
	return be.AppendUint64(be.AppendUint64(be.AppendUint64(b, uint64(s.id)), s.progress), s.digest)
}

func parseState(b []byte) (state, error) {
	if len(b) != 24 {
		return state{}, because(ErrDamaged, "the last commit's summary has %d bytes", len(b))
	}
	return state{quorum.ServerID(be.Uint64(b)), be.Uint64(b[8:]), be.Uint64(b[16:])}, nil
}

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

// identity is the one file that can be read without Pebble, and by people.
// Every format keeps its first line and its last, so that another format can
// be told from a damaged file.
type identity struct {
	format int
	id     quorum.ServerID
	region string
}

const (
	identityFirst = "theseus disk format %d\n"
	identityBody  = identityFirst + "server %x\nregion %q\n"
	identityLast  = "checksum %08x\n"
)

func (i identity) encode() []byte {
	return sealIdentity(fmt.Appendf(nil, identityBody, i.format, uint64(i.id), i.region))
}

func sealIdentity(body []byte) []byte {
	return fmt.Appendf(body[:len(body):len(body)], identityLast, crc32.Checksum(body, castagnoli))
}

func parseIdentity(b []byte) (identity, error) {
	body := b[:max(0, len(b)-len(sealIdentity(nil)))]
	if string(sealIdentity(body)) != string(b) {
		return identity{}, because(ErrDamaged, "%s fails its checksum", identityFile)
	}
	var i identity
	_, err := fmt.Sscanf(string(body), identityBody, &i.format, (*uint64)(&i.id), &i.region)
	if i.format > 0 && i.format != diskFormat {
		return identity{}, because(ErrVersion, "it has format %d, and this build reads only %d", i.format, diskFormat)
	}
	if err != nil || i.format < 1 || i.id == 0 || string(i.encode()) != string(b) {
		return identity{}, because(ErrDamaged, "%s makes no sense", identityFile)
	}
	return i, nil
}
