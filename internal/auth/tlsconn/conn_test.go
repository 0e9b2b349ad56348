package tlsconn_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

type counted struct {
	net.Conn
	writes, bytes int
}

func (c *counted) Write(b []byte) (int, error) {
	c.writes, c.bytes = c.writes+1, c.bytes+len(b)
	return c.Conn.Write(b)
}

func TestABatchIsOneWriteOfFullRecords(t *testing.T) {
	a, err := credentials.New(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	keys := filepath.Join(a.Path(credentials.ServerDir), auth.KeysFile)
	certificate, _ := tls.LoadX509KeyPair(keys, keys) // a failure shows in the handshake
	ca, _ := os.ReadFile(a.Path(credentials.CAFile))
	config, _ := tlsconn.Trusting(ca)
	near, far := net.Pipe()
	defer far.Close()
	received := make(chan []byte)
	go func() {
		all, _ := io.ReadAll(tls.Server(far, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true}))
		received <- all
	}()
	socket := &counted{Conn: near}
	conn, err := tlsconn.Client(t.Context(), socket, config)
	if err != nil {
		t.Fatal(err)
	}

	var sent []byte
	for _, sizes := range [][]int{{1}, {16, 60}, {0, 16384, 0}, {16383, 2, 5}, {30, 65536, 30, 40000, 9}, {1 << 20}} {
		var pieces net.Buffers
		total := 0
		for _, size := range sizes {
			piece := make([]byte, size)
			rand.Read(piece)
			pieces, sent, total = append(pieces, piece), append(sent, piece...), total+size
		}
		socket.writes, socket.bytes = 0, 0
		_, err := conn.Write(slices.Concat(pieces...))
		records := (total + 16383) / 16384
		if err != nil || socket.writes != 1 || socket.bytes != total+22*records {
			t.Errorf("%v: made %d calls of %d bytes in all: %v", sizes, socket.writes, socket.bytes, err)
		}
	}
	if conn.Close(); !bytes.Equal(<-received, sent) {
		t.Error("what arrived is not what was sent")
	}
}
