// Package socket makes a TCP connection cheaper for a goroutine that reads and writes it,
// and lets an event loop take one over.
package socket

import (
	"io"
	"net"
	"slices"
)

// limited is a connection under connlimit. For a time it must see every read, to count the bytes.
type limited interface {
	Metered() bool
	CloseDescriptor() error
}

// Conn is a net.Conn whose reads and writes don't involve Go's scheduler unless they must wait.
type Conn struct {
	net.Conn
	direct  *direct // nil where the system has no short cut
	limited limited // the connection beneath, if it is one
}

// Wrap takes over conn.
func Wrap(conn net.Conn) *Conn {
	if c, ok := conn.(*Conn); ok {
		return c
	}
	c := &Conn{Conn: conn, direct: newDirect(conn)}
	c.limited, _ = conn.(limited)
	return c
}

// NetConn returns the connection that was wrapped.
func (c *Conn) NetConn() net.Conn { return c.Conn }

func (c *Conn) Read(b []byte) (int, error) {
	if c.direct == nil || len(b) == 0 || c.limited != nil && c.limited.Metered() {
		return c.Conn.Read(b)
	}
	return c.direct.read(b)
}

func (c *Conn) Write(b []byte) (int, error) {
	if err := c.WriteBuffers(b); err != nil {
		return 0, err
	}
	return len(b), nil
}

// WriteBuffers sends pieces together. It is for one goroutine at a time.
func (c *Conn) WriteBuffers(pieces ...[]byte) error {
	sent := 0
	if c.direct != nil {
		sent = c.direct.write(pieces) // after an error it sends nothing, and the next write meets the same
	}
	for ; len(pieces) > 0 && sent >= len(pieces[0]); pieces = pieces[1:] {
		sent -= len(pieces[0])
	}
	if len(pieces) == 0 {
		return nil
	}
	rest := append(net.Buffers{pieces[0][sent:]}, pieces[1:]...)
	_, err := rest.WriteTo(c.Conn)
	return err
}

// Write sends pieces together, in one system call if conn can.
func Write(conn io.Writer, pieces ...[]byte) error {
	if w, ok := conn.(interface{ WriteBuffers(...[]byte) error }); ok {
		return w.WriteBuffers(pieces...)
	}
	buffers := net.Buffers(slices.Clone(pieces))
	_, err := buffers.WriteTo(conn)
	return err
}
