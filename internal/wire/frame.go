// Package wire turns the protocol's messages and records into bytes and back.
// Decoding checks all that the protocol takes for granted, values' sums included.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/theseus-mem/theseus/internal/core/detector"
	"github.com/theseus-mem/theseus/internal/core/health"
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

// A frame about a shard outside the default space begins with inSpace and the space's id.
const (
	inSpace     = byte(peerpb.FrameType_FRAME_TYPE_IN_SPACE)
	inSpaceSize = 5
)

// Codec encodes and decodes envelopes, with few allocations for the common ones. It is for one goroutine.
type Codec struct {
	decoded struct {
		message register.Message
		request node.Request
		reply   node.Reply
	}
	names names

	head    []byte
	scratch []byte // names and tags, as the generated code wants them

	register peerpb.Register
	request  peerpb.Request
	reply    peerpb.Reply
	proposal peerpb.Proposal
	attempt  peerpb.Attempt
}

// names remembers the names in recent messages. Most messages are answers, or are about a
// popular object, so decoding one seldom needs a new string.
type names [1 << 12]string

func (n *names) slot(hash uint64) *string { return &n[hash%uint64(len(n))] }

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encode returns a frame in two parts. head is valid until the next call, and body is the value itself.
func (c *Codec) Encode(e node.Envelope) (head, body []byte) {
	c.scratch, c.head = c.scratch[:0], c.head[:0]
	if e.Space != 0 {
		c.head = binary.BigEndian.AppendUint32(append(c.head, inSpace), e.Space)
	}
	switch m := e.Body.(type) {
	case *register.Message:
		return c.frame(peerpb.FrameType_FRAME_TYPE_REGISTER, c.encodeRegister(e, m), m.Value.Data)
	case *node.Request:
		return c.frame(peerpb.FrameType_FRAME_TYPE_REQUEST, c.encodeRequest(e, m), m.Value.Data)
	case *node.Reply:
		return c.frame(peerpb.FrameType_FRAME_TYPE_REPLY, c.encodeReply(e, m), m.Version.Value.Data)
	case reconfig.Message:
		return c.frame(peerpb.FrameType_FRAME_TYPE_RECONFIG, encodeReconfig(e, m), nil)
	case *node.Gossip:
		return c.frame(peerpb.FrameType_FRAME_TYPE_GOSSIP, encodeGossip(m), nil)
	case *detector.Heartbeat:
		return c.frame(peerpb.FrameType_FRAME_TYPE_HEARTBEAT, encodeHeartbeat(m), nil)
	case *health.Probe:
		return c.frame(peerpb.FrameType_FRAME_TYPE_PROBE, encodeProbe(m), nil)
	case *node.CatalogueNews:
		return c.frame(peerpb.FrameType_FRAME_TYPE_CATALOGUE, encodeCatalogueNews(m), nil)
	case *node.Bootstrap:
		return c.frame(peerpb.FrameType_FRAME_TYPE_FOUNDING, encodeBootstrap(m), nil)
	}
	panic(fmt.Sprintf("wire: no encoding for %T", e.Body))
}

func (c *Codec) frame(t peerpb.FrameType, m message, value []byte) (head, body []byte) {
	c.head = appendMessage(append(c.head, byte(t)), m)
	if len(value) > 0 {
		c.head = protowire.AppendTag(c.head, valueField, protowire.BytesType)
		c.head = protowire.AppendVarint(c.head, uint64(len(value)))
	}
	return c.head, value
}

func appendMessage(b []byte, m message) []byte {
	size := m.SizeVT()
	b = slices.Grow(b, size)
	if _, err := m.MarshalToSizedBufferVT(b[len(b) : len(b)+size]); err != nil {
		panic(err) // the generated code fails only for foreign sub-messages, and we have none
	}
	return b[:len(b)+size]
}

func (c *Codec) name(s string) []byte {
	*c.names.slot(xxhash.Sum64String(s)) = s
	c.scratch = append(c.scratch, s...)
	return c.scratch[len(c.scratch)-len(s):]
}

func (c *Codec) tag(t register.Tag) []byte {
	if t.IsZero() {
		return nil
	}
	start := len(c.scratch)
	c.scratch = t.Append(c.scratch)
	return c.scratch[start:]
}

// Decode parses a frame. Values in the result are parts of frame. A message about an object, a request or a reply is valid until the next call.
func (c *Codec) Decode(frame []byte) (node.Envelope, error) {
	if len(frame) == 0 {
		return node.Envelope{}, ErrMalformed
	}
	var space uint32
	if frame[0] == inSpace && len(frame) > inSpaceSize {
		space, frame = binary.BigEndian.Uint32(frame[1:]), frame[inSpaceSize:]
	}
	d := decoder{names: &c.names}
	var e node.Envelope
	switch b := frame[1:]; peerpb.FrameType(frame[0]) {
	case peerpb.FrameType_FRAME_TYPE_REGISTER:
		e = d.register(b, &c.decoded.message)
	case peerpb.FrameType_FRAME_TYPE_REQUEST:
		e = d.request(b, &c.decoded.request)
	case peerpb.FrameType_FRAME_TYPE_REPLY:
		e = d.reply(b, &c.decoded.reply)
	case peerpb.FrameType_FRAME_TYPE_RECONFIG:
		e = d.reconfig(b)
	case peerpb.FrameType_FRAME_TYPE_GOSSIP:
		e = d.gossip(b)
	case peerpb.FrameType_FRAME_TYPE_FOUNDING:
		e = d.bootstrap(b)
	case peerpb.FrameType_FRAME_TYPE_CATALOGUE:
		e = d.catalogueNews(b)
	case peerpb.FrameType_FRAME_TYPE_HEARTBEAT:
		e = d.heartbeat(b)
	case peerpb.FrameType_FRAME_TYPE_PROBE:
		e = d.probe(b)
	default:
		d.require(false, "unknown frame type")
	}
	e.Space = space
	return e, d.err
}

// decoder keeps the first error, so that the conversions read straight through.
type decoder struct {
	err   error
	names *names // may be nil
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
