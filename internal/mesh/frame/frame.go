// Package frame cuts a byte stream into checksummed frames.
//
// A frame is a header and a payload. The header holds the kind (1 byte), the
// payload's length (3), a check on those four bytes (2), so that a damaged
// length is caught before anyone waits for it, and the payload's CRC-32C (4).
package frame

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

const (
	// HeaderSize is what a frame adds to its payload.
	HeaderSize = 10
	// MaxPayload bounds a frame.
	MaxPayload = 8 << 20
)

// Kind says what a payload means. Its values are up to the caller.
type Kind uint8

// ErrDamaged means that the stream can no longer be trusted.
var ErrDamaged = errors.New("damaged frame")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Format says whether payloads have checksums. Both ends of a stream must agree.
type Format bool

// Under TLS, which detects damage itself, a payload's checksum is left as zero.
const (
	Checked  Format = true
	UnderTLS Format = false
)

func (f Format) sum(head, body []byte) uint32 {
	if f == UnderTLS {
		return 0
	}
	return crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, body)
}

// Append adds a whole frame to b.
func (f Format) Append(b []byte, kind Kind, payload []byte) []byte {
	b = append(b, make([]byte, HeaderSize)...)
	f.PutHeader(b[len(b)-HeaderSize:], kind, payload, nil)
	return append(b, payload...)
}

// PutHeader fills in the header of a frame whose payload is head followed by body.
func (f Format) PutHeader(header []byte, kind Kind, head, body []byte) {
	binary.BigEndian.PutUint32(header, uint32(kind)<<24|uint32(len(head)+len(body)))
	binary.BigEndian.PutUint16(header[4:], headerCheck(header))
	binary.BigEndian.PutUint32(header[6:], f.sum(head, body))
}

func headerCheck(header []byte) uint16 { return uint16(crc32.Checksum(header[:4], castagnoli)) }

// Parse returns the first frame of b, whose payload is part of b. Its size is zero if b has only the start of one.
func (f Format) Parse(b []byte) (kind Kind, payload []byte, size int, err error) {
	if len(b) < HeaderSize {
		return 0, nil, 0, nil
	}
	size = HeaderSize + int(binary.BigEndian.Uint32(b)&0xffffff)
	if size > HeaderSize+MaxPayload || binary.BigEndian.Uint16(b[4:]) != headerCheck(b) {
		return 0, nil, 0, ErrDamaged
	}
	if len(b) < size {
		return 0, nil, 0, nil
	}
	if payload = b[HeaderSize:size:size]; f.sum(payload, nil) != binary.BigEndian.Uint32(b[6:]) {
		return 0, nil, 0, ErrDamaged
	}
	return Kind(b[0]), payload, size, nil
}
