package auth_test

import (
	"crypto/tls"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// handshakes returns a function that connects to a new server of one cluster, and says whether the session was resumed.
func handshakes(t testing.TB, adjust func(*tls.Config)) func() (resumed bool) {
	a, err := credentials.New(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	ca, _ := os.ReadFile(a.Path(credentials.CAFile))
	config, _ := tlsconn.Trusting(ca)
	config.SessionTicketsDisabled, config.ClientSessionCache = false, tls.NewLRUClientSessionCache(1)
	adjust(config)
	var servers [2]*auth.Keyring
	for i := range servers {
		if servers[i], err = auth.Open(auth.Files{Dir: a.Path(credentials.ServerDir)}); err != nil {
			t.Fatal(err)
		}
	}
	l, _ := net.Listen("tcp", "127.0.0.1:0")
	t.Cleanup(func() { l.Close() })
	go func() {
		for i := 0; ; i++ {
			far, err := l.Accept()
			if err != nil {
				return
			}
			if conn, _, err := servers[i%2].Accept(t.Context(), far); err == nil {
				conn.Write([]byte{1})
			}
			far.Close()
		}
	}()
	return func() bool {
		near, _ := net.Dial("tcp", l.Addr().String())
		conn, err := tlsconn.Client(t.Context(), near, config)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.Read(make([]byte, 1)) // and so the ticket
		return conn.ConnectionState().DidResume
	}
}

func TestASessionIsResumedAtAnotherServer(t *testing.T) {
	if connect := handshakes(t, func(*tls.Config) {}); connect() || !connect() {
		t.Error("the second handshake, and only that, should have resumed")
	}
	if connect := handshakes(t, func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 }); slices.Contains([]bool{connect(), connect()}, true) {
		t.Error("TLS 1.2 was resumed, which gives up forward secrecy")
	}
}

func BenchmarkHandshake(b *testing.B) {
	for _, kind := range []string{"full", "resumed"} {
		b.Run(kind, func(b *testing.B) {
			connect := handshakes(b, func(c *tls.Config) { c.SessionTicketsDisabled = kind == "full" })
			for b.Loop() {
				connect()
			}
		})
	}
}
