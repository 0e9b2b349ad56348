// Package wire turns the protocol's messages and records into bytes and back.
// Decoding checks all that the protocol takes for granted, values' sums included.
package wire

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/theseus-mem/theseus/internal/core/detector"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed message")

// valueField is the number of the value in every message that has one.
const valueField = 31

// Encoder encodes envelopes without allocating for the common ones.
type Encoder struct {
	head    []byte
	scratch []byte // names and tags, as the generated code wants them

	register peerpb.Register
	request  peerpb.Request
	reply    peerpb.Reply
	proposal peerpb.Proposal
	attempt  peerpb.Attempt
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encode returns a frame in two parts. head is valid until the next call. body
// is not a copy, and is valid for good.
func (c *Encoder) Encode(e node.Envelope) (head, body []byte) {
	c.scratch = c.scratch[:0]
	switch m := e.Body.(type) {
	case *register.Message:
		return c.frame(peerpb.FrameType_FRAME_TYPE_REGISTER, c.encodeRegister(e, m), m.Value.Data)
	case *node.Request:
		return c.frame(peerpb.FrameType_FRAME_TYPE_REQUEST, c.encodeRequest(e, m), m.Value.Data)
	case *node.Reply:
		return c.frame(peerpb.FrameType_FRAME_TYPE_REPLY, c.encodeReply(e, m), m.Version.Value.Data)
	case *reconfig.Message:
		return c.rare(peerpb.FrameType_FRAME_TYPE_CHAIN, encodeReconfig(e, m))
	case *node.Gossip:
		return c.rare(peerpb.FrameType_FRAME_TYPE_GOSSIP, encodeGossip(m))
	case *detector.Heartbeat:
		return c.frame(peerpb.FrameType_FRAME_TYPE_HEARTBEAT, encodeHeartbeat(m), nil)
	case *node.Bootstrap:
		return c.rare(peerpb.FrameType_FRAME_TYPE_FOUNDING, encodeBootstrap(m))
	}
	panic(fmt.Sprintf("wire: no encoding for %T", e.Body))
}

func (c *Encoder) frame(t peerpb.FrameType, m message, value []byte) (head, body []byte) {
	c.head = appendMessage(append(c.head[:0], byte(t)), m)
	if len(value) > 0 {
		c.head = protowire.AppendTag(c.head, valueField, protowire.BytesType)
		c.head = protowire.AppendVarint(c.head, uint64(len(value)))
	}
	return c.head, value
}

// rare encodes a message that may be large into memory of its own.
func (c *Encoder) rare(t peerpb.FrameType, m message) (head, body []byte) {
	c.head = append(c.head[:0], byte(t))
	return c.head, appendMessage(nil, m)
}

func appendMessage(b []byte, m message) []byte {
	size := m.SizeVT()
	b = slices.Grow(b, size)
	if _, err := m.MarshalToSizedBufferVT(b[len(b) : len(b)+size]); err != nil {
		panic(err) // the generated code fails only for foreign sub-messages, and we have none
	}
	return b[:len(b)+size]
}

func (c *Encoder) name(s string) []byte {
	c.scratch = append(c.scratch, s...)
	return c.scratch[len(c.scratch)-len(s):]
}

func (c *Encoder) tag(t register.Tag) []byte {
	if t.IsZero() {
		return nil
	}
	start := len(c.scratch)
	c.scratch = t.Append(c.scratch)
	return c.scratch[start:]
}

// Decode parses a frame. Values in the result are parts of frame.
func Decode(frame []byte) (node.Envelope, error) { return DecodeKeeping(frame, nil) }

// DecodeKeeping is Decode for a frame that is lent. Each value is replaced by what keep returns for it, except a Reply's.
func DecodeKeeping(frame []byte, keep func([]byte) []byte) (node.Envelope, error) {
	if len(frame) == 0 {
		return node.Envelope{}, ErrMalformed
	}
	d := decoder{keep: keep}
	var e node.Envelope
	switch b := frame[1:]; peerpb.FrameType(frame[0]) {
	case peerpb.FrameType_FRAME_TYPE_REGISTER:
		e = d.register(b)
	case peerpb.FrameType_FRAME_TYPE_REQUEST:
		e = d.request(b)
	case peerpb.FrameType_FRAME_TYPE_REPLY:
		d.keep = nil
		e = d.reply(b)
	case peerpb.FrameType_FRAME_TYPE_CHAIN:
		e = d.reconfig(b)
	case peerpb.FrameType_FRAME_TYPE_GOSSIP:
		e = d.gossip(b)
	case peerpb.FrameType_FRAME_TYPE_FOUNDING:
		e = d.bootstrap(b)
	case peerpb.FrameType_FRAME_TYPE_HEARTBEAT:
		e = d.heartbeat(b)
	default:
		d.require(false, "unknown frame type")
	}
	return e, d.err
}

// decoder keeps the first error, so that the conversions read straight through.
type decoder struct {
	err  error
	keep func([]byte) []byte // may be nil
}

func (d *decoder) check(err error) {
	if err != nil && d.err == nil {
		d.err = fmt.Errorf("%w: %w", ErrMalformed, err)
	}
}

func (d *decoder) require(ok bool, otherwise string) {
	if !ok {
		d.check(errors.New(otherwise))
	}
}

func (d *decoder) envelope(shard uint32, epoch uint64, view *peerpb.View, body any) node.Envelope {
	e := node.Envelope{Shard: quorum.Shard(shard), Epoch: quorum.Epoch(epoch), Body: body}
	if view != nil {
		e.View = new(d.view(view))
	}
	return e
}
