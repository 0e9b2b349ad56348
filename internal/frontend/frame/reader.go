// Package frame carries the messages of proto/client.proto over a byte stream,
// for both the native frontend and the Go client.
package frame

import (
	"bufio"
	"cmp"
	"fmt"
	"io"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
	"github.com/theseus-mem/theseus/internal/bufpool"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

const (
	// Magic is the first byte of a client's TCP connection.
	Magic = 'C'
	// Version is the protocol's.
	Version = 1
	// MaxSize leaves room for the longest value and all that goes with it.
	MaxSize = api.MaxValue + 64<<10
	// MaxLargeSize is for answers to a client with Hello.large_frames. It leaves room for all of a snapshot's names too.
	MaxLargeSize = api.MaxValue + 256<<10
)

// ErrMalformed is wrapped by errors about bytes that are not a proper frame.
var ErrMalformed = fmt.Errorf("%w: malformed frame", api.ErrInvalid)

// ErrNoHello refuses a first frame.
var ErrNoHello = fmt.Errorf("%w: the first frame must be a hello", api.ErrInvalid)

// Reader reads frames, for a goroutine that may block. Call Next, then one of Hello, Request and Response.
type Reader struct {
	Decoder
	buf  *bufio.Reader
	size int
}

func NewReader(in io.Reader, bufferSize int) *Reader {
	return &Reader{buf: bufio.NewReaderSize(in, bufferSize)}
}

// Next waits for a frame to start and returns its size.
func (r *Reader) Next() (int, error) {
	for header := headerSize; ; {
		b, err := r.buf.Peek(header)
		if err != nil {
			return 0, err
		}
		if header, r.size, err = r.Header(b); err != nil || header <= len(b) {
			r.buf.Discard(header)
			return r.size, err
		}
	}
}

// ReadAhead returns the bytes that have been read beyond the latest frame.
func (r *Reader) ReadAhead() []byte {
	b, _ := r.buf.Peek(r.buf.Buffered())
	return b
}

// Hello is Request for a first frame, whose sender has yet to show a token. It decodes nothing else.
func (r *Reader) Hello(req *pb.Request) error {
	return r.request(req, func(o Outline) error {
		if o.Op != pb.Op_OP_HELLO || o.Fields&operation.Greeting == 0 {
			return ErrNoHello
		}
		return o.Validate()
	})
}

// Request decodes the frame. The byte and string fields of req last only until the next call.
func (r *Reader) Request(req *pb.Request) error { return r.request(req, Outline.Validate) }

func (r *Reader) request(req *pb.Request, validate func(Outline) error) error {
	body, _, err := r.body()
	if err != nil {
		return err
	}
	outline, err := r.Outline(body)
	if err = cmp.Or(err, validate(outline)); err != nil {
		return err
	}
	return outline.Decode(body, req)
}

// Response decodes the frame into a message that belongs to the caller. Its value is a pooled buffer.
func (r *Reader) Response() (*pb.Response, error) {
	body, borrowed, err := r.body()
	if !borrowed {
		defer bufpool.Put(body)
	}
	if err == nil {
		err = r.verify(body)
	}
	if err != nil {
		return nil, err
	}
	res := &pb.Response{Value: bufpool.Get(len(body))[:0]} // the decoder appends to it
	if err := res.UnmarshalVT(body); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrMalformed, err)
	}
	if len(res.Value) == 0 {
		bufpool.Put(res.Value)
		res.Value = nil
	}
	return res, nil
}

// body borrows a small frame from the reader's buffer. A large one is read into a pooled buffer.
func (r *Reader) body() (body []byte, borrowed bool, err error) {
	if borrowed = r.size <= r.buf.Size(); borrowed {
		body, err = r.buf.Peek(r.size)
		r.buf.Discard(len(body))
	} else {
		body = bufpool.Get(r.size)
		_, err = io.ReadFull(r.buf, body)
	}
	return body, borrowed, err
}
