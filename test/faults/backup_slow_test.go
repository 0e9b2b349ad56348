package faults

import (
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

// narrowLinkTo returns an address through which a server's answers come at no more than so many bytes a second.
func narrowLinkTo(t *testing.T, address string, rate int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() { io.Copy(far, near); far.Close() }()
		const chunk = 2048
		for buffer := make([]byte, chunk); err == nil; {
			var n int
			n, err = far.Read(buffer)
			near.Write(buffer[:n])
			time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

// The page takes over six seconds to cross, which is more than a client's default time limit.
func TestABackupReadsAPlaceOverASlowLink(t *testing.T) {
	t.Parallel()
	const size, rate = 200_000, 32_000
	g := startGameSpace(t)
	g.commit(client.Put("{room}/mesh", make([]byte, size)))
	db, err := client.Dial(bounded(t), narrowLinkTo(t, g.Servers()[0].Address, rate), client.Pinned())
	must(t, err)
	defer db.Close()
	m, err := backup.Take(t.Context(), db, filepath.Join(t.TempDir(), "backup"), "", backup.Options{Parallel: 16, Timeout: 20 * time.Second})
	if must(t, err); m.Bytes != size {
		t.Errorf("it has %+v", m.Tally)
	}
}
