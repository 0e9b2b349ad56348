package native

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"

	"golang.org/x/time/rate"

	"github.com/theseus-mem/theseus/internal/api"
)

// A WebSocket frame that carries no data, such as a ping, is dealt with inside the library, and passes
// none of a caller's limits. A connection may send idleFrameBurst at once, and idleFramesPerSecond after that.
const idleFrameBurst, idleFramesPerSecond = 32, 10

var errIdleFrames = fmt.Errorf("%w: too many WebSocket frames had no data", api.ErrInvalid)

// upgrader puts a webSocketInput between the library and the connection that it takes over.
type upgrader struct {
	http.ResponseWriter
	input *webSocketInput
}

func (u upgrader) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(u.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	u.input.Conn, u.input.idle = conn, rate.NewLimiter(idleFramesPerSecond, idleFrameBurst)
	early, _ := buffers.Peek(buffers.Reader.Buffered())
	if u.input.note(early); u.input.refused {
		buffers.Discard(len(early))
	}
	return u.input, buffers, nil
}

// webSocketInput finds the frames in a client's bytes, and fails for good once too many have had no data.
type webSocketInput struct {
	net.Conn
	idle    *rate.Limiter
	refused bool
	header  []byte // as much as has come of the next frame's
	left    uint64 // bytes to come of the current frame's payload
}

func (in *webSocketInput) Read(b []byte) (n int, err error) {
	if !in.refused {
		n, err = in.Conn.Read(b)
		in.note(b[:n])
	}
	if in.refused {
		return 0, errIdleFrames
	}
	return n, err
}

func (in *webSocketInput) note(b []byte) {
	const control, lastFragment = 0x08, 0x80 // of a frame's first byte
	for len(b) > 0 && !in.refused {
		if n := min(uint64(len(b)), in.left); n > 0 {
			b, in.left = b[n:], in.left-n
			continue
		}
		b, in.header = b[1:], append(in.header, b[0])
		if size, whole := payloadSize(in.header); whole {
			// Some libraries end every message with an empty fragment. Its first one has been judged already.
			kind := in.header[0]
			in.refused = (kind&control != 0 || size == 0 && kind != lastFragment) && !in.idle.Allow()
			in.header, in.left = in.header[:0], size
		}
	}
}

// payloadSize reads a frame's header (RFC 6455, section 5.2), if it is whole.
func payloadSize(header []byte) (size uint64, whole bool) {
	if len(header) < 2 {
		return 0, false
	}
	mask := 4 * int(header[1]>>7)
	switch size, rest := header[1]&0x7f, len(header)-2-mask; {
	case size < 126 && rest == 0:
		return uint64(size), true
	case size == 126 && rest == 2:
		return uint64(binary.BigEndian.Uint16(header[2:])), true
	case size == 127 && rest == 8:
		return binary.BigEndian.Uint64(header[2:]), true
	}
	return 0, false
}
