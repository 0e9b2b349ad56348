// Package socket makes a TCP connection cheaper for a goroutine that reads and writes it,
// and lets an event loop take one over.
package socket

import (
	"net"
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

// Write is for one goroutine at a time.
func (c *Conn) Write(b []byte) (sent int, err error) {
	if c.direct != nil && len(b) > 0 {
		sent = c.direct.write(b) // after an error it sends nothing, and the next write meets the same
	}
	if sent == len(b) {
		return sent, nil
	}
	n, err := c.Conn.Write(b[sent:])
	return sent + n, err
}
