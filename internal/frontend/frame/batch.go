package frame

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// BatchBytes is about as much as is worth sending in one system call.
	BatchBytes = 256 << 10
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
	summed bool
	frames []byte
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Checksummed chooses the header of the frames that are added from now on, and returns b.
func (b *Batch) Checksummed(on bool) *Batch {
	b.summed = on
	return b
}

// Size is the number of bytes gathered.
func (b *Batch) Size() int { return len(b.frames) }

// Add appends a frame that holds msg and, if it isn't empty, value as its value field.
func (b *Batch) Add(msg Message, value []byte) {
	b.frames = append(b.AddHead(msg, value, true), value...)
}

// AddHead appends a frame without its rest, which is either msg's value or more of its fields, already encoded.
// It returns all that has been gathered. A caller can send that and then rest, and so spare rest a copy.
func (b *Batch) AddHead(msg Message, rest []byte, isValue bool) []byte {
	header, n := headerSize, msg.SizeVT()
	if b.summed {
		header = checksummedHeaderSize
	}
	start := len(b.frames)
	body := start + header
	b.frames = slices.Grow(b.frames, header+n)[:body+n]
	msg.MarshalToSizedBufferVT(b.frames[body:]) // these messages have nothing that can fail
	if isValue && len(rest) > 0 {
		b.frames = AppendValueHead(b.frames, len(rest))
	}
	if b.summed {
		putChecksummedHeader(b.frames[start:], b.frames[body:], rest)
	} else {
		binary.BigEndian.PutUint32(b.frames[start:], uint32(len(b.frames)-body+len(rest)))
	}
	return b.frames
}

// AppendValueHead appends what comes between a message's other fields and a value of this size.
func AppendValueHead(b []byte, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, valueField, protowire.BytesType), uint64(size))
}

// Send writes the frames, and releases the batch.
func (b *Batch) Send(conn io.Writer) (err error) {
	defer b.Release()
	if len(b.frames) > 0 {
		_, err = conn.Write(b.frames)
	}
	return err
}

// Release ends the use of the batch, and of its bytes.
func (b *Batch) Release() {
	if cap(b.frames) <= 2*BatchBytes {
		*b = Batch{frames: b.frames[:0]}
		batches.Put(b)
	}
}
