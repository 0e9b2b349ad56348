package frame

import (
	"bytes"
	"io"
	"net"
	"testing"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

type replay struct {
	net.Conn
	from io.Reader
}

func (r replay) Read(p []byte) (int, error) { return r.from.Read(p) }

func FuzzResponse(f *testing.F) {
	var stream bytes.Buffer
	batch := NewBatch()
	batch.Add(&pb.Response{Id: 1, Advice: &pb.Advice{Servers: []*pb.Server{{Id: "s"}}}}, nil)
	batch.Add(&pb.Response{Id: 2, Version: []byte{1}}, make([]byte, 2<<10))
	batch.Add(&pb.Response{Code: pb.Code_CODE_UNKNOWN, Goodbye: true}, nil)
	batch.Send(&stream)
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := NewReader(replay{from: bytes.NewReader(stream)}, 64)
		for i := 0; ; i++ {
			if _, err := r.Next(); err != nil {
				return
			}
			if i%4 == 3 {
				r.Request(new(pb.Request))
			} else if res, err := r.Response(); err == nil {
				Error(res)
			}
		}
	})
}
