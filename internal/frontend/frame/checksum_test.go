package frame

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"testing"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Whichever bit is flipped, the reader fails at once. It neither accepts the frame
// nor waits for bytes that were never sent.
func TestEveryFlippedBitIsCaught(t *testing.T) {
	for _, size := range []int{0, 10, 2 << 10} {
		var sent bytes.Buffer
		batch := NewBatch().Checksummed(true)
		batch.Add(&pb.Request{Id: 7, Op: pb.Op_OP_PUT, Name: []byte("name")}, make([]byte, size))
		batch.Send(&sent)
		for how, take := range map[string]func(*Reader) error{
			"decoded": func(r *Reader) error { return r.Request(new(pb.Request)) },
			"skipped": func(r *Reader) error {
				body, _, err := r.body()
				return cmp.Or(err, r.Skip(body[:len(body)/2], false), r.Skip(body[len(body)/2:], true))
			},
		} {
			read := func(stream []byte) error {
				r := NewReader(replay{from: bytes.NewReader(stream)}, 64)
				r.RequireChecksums()
				if _, err := r.Next(); err != nil {
					return err
				}
				return take(r)
			}
			if err := read(sent.Bytes()); err != nil {
				t.Fatal(err)
			}
			for bit := range 8 * sent.Len() {
				damaged := bytes.Clone(sent.Bytes())
				damaged[bit/8] ^= 1 << (bit % 8)
				if err := read(damaged); err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
					t.Fatalf("a value of %d bytes, %s, with bit %d flipped: %v", size, how, bit, err)
				}
			}
		}
	}
}
