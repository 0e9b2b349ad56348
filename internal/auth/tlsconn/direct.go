package tlsconn

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/plant"
)

// The records of TLS 1.3 with AES-128-GCM (RFC 8446, sections 5 and 7), for a connection that an event loop serves.
// crypto/tls copies each byte twice in each direction. Here the cipher goes straight from one of the loop's buffers to the next.
// Handshakes, callers with no token and all other suites stay with crypto/tls (journal/tls-records.md).
//
// Invariant: a key and a record's number are used for one record on the wire.

const (
	typeAlert, typeHandshake, typeData = 21, 22, 23

	tagBytes = 16
	// maxSealed is the longest body that a record may have.
	maxSealed = recordBytes + 256
)

// The bodies of the only messages that may follow a handshake, but for data and fatal alerts.
var (
	keyUpdate          = []byte{24, 0, 0, 1, 0}
	keyUpdateRequested = []byte{24, 0, 0, 1, 1}
)

const closeNotify, userCanceled = 0, 90

var errBadRecord = errors.New("a TLS record is damaged or out of place")

// direction is the key of one direction of a connection, and the number of its next record.
type direction struct {
	aead   cipher.AEAD
	next   uint64
	iv     [12]byte
	nonce  [12]byte // keeps it off the heap
	secret []byte
}

func expand(secret []byte, label string, size int) []byte {
	info := fmt.Appendf([]byte{0, byte(size), byte(len("tls13 ") + len(label))}, "tls13 %s\x00", label)
	key, err := hkdf.Expand(sha256.New, secret, string(info), size)
	if err != nil {
		panic(err) // only for a size of thousands
	}
	return key
}

func newDirection(secret []byte) (d direction, err error) {
	d.secret, d.iv = secret, [12]byte(expand(secret, "iv", len(d.iv)))
	block, err := aes.NewCipher(expand(secret, "key", 16))
	if err == nil {
		d.aead, err = cipher.NewGCM(block)
	}
	return d, err
}

func (d *direction) update() (err error) {
	*d, err = newDirection(expand(d.secret, "traffic upd", sha256.Size))
	return err
}

func (d *direction) nextNonce() []byte {
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.next)
	d.next++
	return d.nonce[:]
}

// seal appends a record to out. If content has capacity to spare, the byte after it is borrowed meanwhile.
func (d *direction) seal(out []byte, kind byte, content []byte) []byte {
	size := len(content) + 1 + tagBytes
	out = append(slices.Grow(out, headerBytes+size), typeData, 3, 3, byte(size>>8), byte(size))
	header := out[len(out)-headerBytes:]
	if len(content) == cap(content) {
		return d.aead.Seal(out, d.nextNonce(), append(append(out[len(out):], content...), kind), header)
	}
	inner := content[:len(content)+1]
	borrowed := inner[len(content)]
	inner[len(content)] = kind
	out = d.aead.Seal(out, d.nextNonce(), inner, header)
	inner[len(content)] = borrowed
	return out
}

// open decrypts a whole record into the capacity of room, if that is enough.
func (d *direction) open(room, record []byte) (kind byte, content []byte, err error) {
	inner, err := d.aead.Open(room[:0], d.nextNonce(), record[headerBytes:], record[:headerBytes])
	if err != nil || len(inner) > recordBytes+1 {
		return 0, nil, errBadRecord
	}
	for i, b := range slices.Backward(inner) {
		if b != 0 { // or else it is padding
			return b, inner[:i], nil
		}
	}
	return 0, nil, errBadRecord
}

// direct has both directions. One goroutine may open while another seals.
type direct struct {
	in, out    direction
	partial    []byte // the start of the next record, in a pooled buffer
	failed     error  // why nothing more is opened
	owesUpdate atomic.Bool
}

// recordSize is the size of the record that b begins, or of a header if b is too short to tell.
func recordSize(b []byte) int {
	if len(b) < headerBytes {
		return headerBytes
	}
	return headerBytes + int(binary.BigEndian.Uint16(b[3:]))
}

func (d *direct) open(plain, sealed []byte, t *tally) ([]byte, error) {
	plain = bufpool.Grow(plain, len(d.partial)+len(sealed))
	for len(sealed) > 0 && d.failed == nil {
		record, size := sealed, recordSize(sealed)
		if len(d.partial) == 0 && size <= len(sealed) {
			sealed = sealed[size:]
		} else {
			n := min(recordSize(d.partial)-len(d.partial), len(sealed))
			d.partial, sealed = append(bufpool.Grow(d.partial, n), sealed[:n]...), sealed[n:]
			record, size = d.partial, recordSize(d.partial)
		}
		if record[0] != typeData || size > headerBytes+maxSealed {
			d.failed = errBadRecord
		} else if size <= len(record) {
			plain, d.failed = d.openRecord(plain, record[:size], t)
			bufpool.Put(d.partial)
			d.partial = nil
		}
	}
	return plain, d.failed
}

// openRecord needs room in plain for the record.
func (d *direct) openRecord(plain, record []byte, t *tally) ([]byte, error) {
	kind, content, err := d.in.open(plain[len(plain):], record)
	if plant.Bug != "records without data are not counted" {
		t.idle++
	}
	switch {
	case err != nil:
	case kind == typeData:
		t.noteOpened(len(content))
		plain = plain[:len(plain)+len(content)]
	case kind == typeHandshake && bytes.Equal(content, keyUpdateRequested):
		d.owesUpdate.Store(true)
		err = d.in.update()
	case kind == typeHandshake && bytes.Equal(content, keyUpdate):
		err = d.in.update()
	case kind != typeAlert || len(content) != 2:
		err = errBadRecord
	case content[1] == closeNotify:
		err = io.EOF
	case content[1] != userCanceled:
		err = fmt.Errorf("the other end sent TLS alert %d", content[1])
	}
	if err == nil {
		err = t.check()
	}
	return plain, err
}

func (d *direct) seal(sealed []byte, pieces [][]byte) ([]byte, error) {
	if d.owesUpdate.Load() && d.owesUpdate.Swap(false) {
		sealed = d.out.seal(sealed, typeHandshake, slices.Clip(keyUpdate))
		if err := d.out.update(); err != nil {
			return nil, err
		}
	}
	for _, piece := range pieces {
		for len(piece) > 0 {
			n := min(len(piece), recordBytes)
			sealed, piece = d.out.seal(sealed, typeData, piece[:n]), piece[n:]
		}
	}
	return sealed, nil
}
