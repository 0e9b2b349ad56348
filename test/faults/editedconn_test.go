package faults

import (
	"bytes"
	"net"

	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// editedConn has its requests changed on their way. A write that isn't whole frames, as the first isn't, passes as it is.
type editedConn struct {
	net.Conn
	edit func(*pb.Request)
}

func (c editedConn) Write(b []byte) (int, error) {
	out := frame.NewBatch()
	for r := frame.NewReader(bytes.NewReader(b), len(b)); out.Size() == 0 || len(r.ReadAhead()) > 0; {
		var req pb.Request
		if _, err := r.Next(); err != nil || r.Request(&req) != nil {
			out.Release()
			return c.Conn.Write(b)
		}
		c.edit(&req)
		out.Checksummed(r.Checksummed()).Add(&req, nil)
	}
	return len(b), out.Send(c.Conn)
}
