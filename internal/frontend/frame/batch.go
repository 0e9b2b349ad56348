package frame

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/theseus-mem/theseus/internal/socket"
)

const (
	// BatchBytes is about as much as is worth sending in one system call.
	BatchBytes = 256 << 10
	// Below this size, copying a value is cheaper than a vector entry of its own.
	copyBelow = 2 << 10
	// valueField is the number of `value` in both Request and Response.
	valueField = 15
)

// Message is a Request or a Response.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Batch gathers frames to be written together. Batches are pooled, so that an
// idle connection holds no write buffer.
type Batch struct {
	vector  bool
	summed  bool
	scratch []byte
	start   int // of the part of scratch that isn't in parts yet
	parts   net.Buffers
	size    int
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch. With vector, large values aren't copied, and
// must not change until Send returns; that pays only on a bare TCP connection.
func NewBatch(vector bool) *Batch {
	b := batches.Get().(*Batch)
	b.vector = vector
	return b
}

// Checksummed chooses the header of the frames that are added from now on, and returns b.
func (b *Batch) Checksummed(on bool) *Batch {
	b.summed = on
	return b
}

// Size is the number of bytes gathered.
func (b *Batch) Size() int { return b.size }

// Add appends a frame that holds msg and, if it isn't empty, value as its value field.
func (b *Batch) Add(msg Message, value []byte) { b.add(msg, value, true) }

// AddEncoded appends a frame that holds msg and more of its fields, which are already encoded.
func (b *Batch) AddEncoded(msg Message, fields []byte) { b.add(msg, fields, false) }

func (b *Batch) add(msg Message, value []byte, asField bool) {
	header, n := headerSize, msg.SizeVT()
	if b.summed {
		header = checksummedHeaderSize
	}
	start := len(b.scratch)
	body := start + header
	b.scratch = slices.Grow(b.scratch, header+n)[:body+n]
	msg.MarshalToSizedBufferVT(b.scratch[body:]) // these messages have nothing that can fail
	if asField && len(value) > 0 {
		b.scratch = protowire.AppendTag(b.scratch, valueField, protowire.BytesType)
		b.scratch = protowire.AppendVarint(b.scratch, uint64(len(value)))
	}
	size := len(b.scratch) - body + len(value)
	b.size += header + size
	if b.summed {
		putChecksummedHeader(b.scratch[start:], b.scratch[body:], value)
	} else {
		binary.BigEndian.PutUint32(b.scratch[start:], uint32(size))
	}
	if !b.vector || len(value) < copyBelow {
		b.scratch = append(b.scratch, value...)
		return
	}
	b.parts = append(b.parts, b.scratch[b.start:], value)
	b.start = len(b.scratch)
}

// Send writes the frames. The batch must not be used afterwards.
func (b *Batch) Send(conn io.Writer) error {
	defer b.release()
	return socket.Write(conn, b.pieces()...)
}

func (b *Batch) pieces() [][]byte {
	if b.start < len(b.scratch) {
		b.parts = append(b.parts, b.scratch[b.start:])
	}
	return b.parts
}

func (b *Batch) release() {
	if cap(b.scratch) <= 2*BatchBytes {
		clear(b.parts)
		*b = Batch{scratch: b.scratch[:0], parts: b.parts[:0]}
		batches.Put(b)
	}
}
