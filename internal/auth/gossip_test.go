package auth

import (
	"bytes"
	"crypto/cipher"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// tape is a socket that records what is sent, and plays what it is given.
type tape struct {
	net.PacketConn
	packets [][]byte
}

func (t *tape) WriteTo(b []byte, _ net.Addr) (int, error) {
	t.packets = append(t.packets, bytes.Clone(b))
	return len(b), nil
}

func (t *tape) ReadFrom(b []byte) (int, net.Addr, error) {
	if len(t.packets) == 0 {
		return 0, nil, io.EOF
	}
	n := copy(b, t.packets[0])
	t.packets = t.packets[1:]
	return n, nil, nil
}

func TestRecordedGossipIsHeardOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		key, _ := chacha20poly1305.NewX(make([]byte, chacha20poly1305.KeySize))
		keys, out, in := new(Keyring), new(tape), new(tape)
		keys.keys.Store(&Keys{gossip: []cipher.AEAD{key}})
		sender, receiver := keys.SecureGossip(out), keys.SecureGossip(in)
		send := func() []byte {
			sender.WriteTo([]byte("news"), nil)
			return out.packets[len(out.packets)-1]
		}
		expect := func(what string, want int, packets ...[]byte) {
			heard := 0
			for in.packets = packets; ; heard++ {
				if _, _, err := receiver.ReadFrom(make([]byte, 16)); err != nil {
					break
				}
			}
			if heard != want {
				t.Errorf("%s: %d were heard, not %d", what, heard, want)
			}
		}
		first, second := send(), send()
		expect("out of order, and twice", 2, second, first, second, first)
		for range 200 {
			expect("the next", 1, send())
		}
		expect("the recording", 0, out.packets...)

		sender.(*sealedPackets).sent = 1
		time.Sleep(unheardFor + time.Second)
		expect("from a sender whose memory went back", 1, send())
		expect("the recording of both series", 0, out.packets...)

		for range 2 {
			out.packets = [][]byte{first}
			sender = keys.SecureGossip(out)
			sender.ReadFrom(make([]byte, 16))
			expect("from a restarted server that heard before it spoke", 1, send())
		}
	})
}
