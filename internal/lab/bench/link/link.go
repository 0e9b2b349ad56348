// Package link connects a benchmark's clients to their servers, through the delays of a headset's network.
package link

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Each direction holds at most 2 MB, as a socket's buffers would.
const pieceBytes, piecesUnderWay = 16 << 10, 128

// Dial opens a TCP connection over a link, which delays nothing if it is nil.
func Dial(ctx context.Context, l *workload.Link, address string) (net.Conn, error) {
	if l != nil && !wait.Sleep(ctx, crossing(l)+crossing(l)) {
		return nil, ctx.Err()
	}
	conn, err := (&net.Dialer{KeepAlive: time.Minute}).DialContext(ctx, "tcp", address)
	if err != nil || l == nil {
		return conn, err
	}
	return delay(conn, l), nil
}

// crossing draws the time for one way.
func crossing(l *workload.Link) time.Duration {
	return workload.Seconds((l.RTT + rand.Float64()*l.Jitter) / 2000)
}

func delay(server net.Conn, l *workload.Link) net.Conn {
	client, inner := net.Pipe()
	go carry(server, inner, l)
	go carry(inner, server, l)
	return client
}

type piece struct {
	bytes []byte // nil at the end of the stream, which takes as long to cross
	due   time.Time
}

// carry copies one direction. A piece that is slow holds up those behind it.
func carry(to, from net.Conn, l *workload.Link) {
	pieces := make(chan piece, piecesUnderWay)
	go func() {
		defer close(pieces)
		buffer := make([]byte, pieceBytes)
		for {
			n, err := from.Read(buffer)
			if n > 0 {
				pieces <- piece{bufpool.Clone(buffer[:n]), time.Now().Add(crossing(l))}
			}
			if err != nil {
				pieces <- piece{due: time.Now().Add(crossing(l))}
				return
			}
		}
	}()
	defer to.Close()
	for p := range pieces {
		if time.Sleep(time.Until(p.due)); p.bytes != nil {
			_, _ = to.Write(p.bytes) // the other direction's read meets the same failure, and ends this one
			bufpool.Put(p.bytes)
		}
	}
}
