package security

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// answeredAmidKeyUpdates sends a request with ten key updates before each of its first bytes.
func answeredAmidKeyUpdates(s site, address string, request []byte, updates int) bool {
	var keyLog bytes.Buffer
	config := s.tls.Clone()
	config.KeyLogWriter = &keyLog
	conn := s.connect(address, config).(*tls.Conn)
	if check(s.t, conn.Handshake()); conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		s.t.Skip("this test seals only with AES-128-GCM")
	}
	var k recordSealer
	k.use(must(hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1]))(s.t))
	var records []byte
	for i := range updates {
		records = k.seal(records, 22, []byte{24, 0, 0, 1, 0})
		if k.use(expandLabel(k.secret, "traffic upd", 32)); i%10 == 9 {
			records, request = k.seal(records, 23, request[:1]), request[1:]
		}
	}
	conn.NetConn().Write(k.seal(records, 23, request)) // the server may hang up first
	if address == s.Address {
		in := frame.NewReader(conn, 4096)
		if _, err := in.Next(); err != nil {
			return false
		}
		res, err := in.Response()
		return err == nil && res.Code == ok && !res.Goodbye
	}
	answer := make([]byte, 1024)
	conn.Read(answer)
	return bytes.HasPrefix(answer, []byte("HTTP/1.1 200")) || bytes.HasPrefix(answer, []byte("+OK"))
}

func TestEveryPortBoundsKeyUpdatesBeforeAuthentication(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	token := s.token(auth.Grant{Subject: strings.Repeat("s", 50)})
	greeting := hello(token)
	greeting.Id = 1
	for address, request := range map[string][]byte{
		s.Address: append([]byte{frame.Magic}, frame.NewBatch().AddHead(greeting, nil, false)...),
		s.RESP:    fmt.Appendf(nil, "*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n", len(token), token),
		s.HTTP:    fmt.Appendf(nil, "GET /v1/self HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", token),
	} {
		if !answeredAmidKeyUpdates(s, address, request, 50) {
			t.Errorf("%q was refused after a few key updates", request[:4])
		}
		if answeredAmidKeyUpdates(s, address, request, 1000) {
			t.Errorf("%q was served after 1,000 key updates", request[:4])
		}
	}
}

func TestAnIdleHTTPConnectionEndsWithItsToken(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	conn := s.connect(s.HTTP, s.tls)
	conn.SetDeadline(time.Now().Add(30 * time.Second)) // an idle connection is otherwise kept for two minutes
	token := s.token(auth.Grant{Expires: time.Now().Add(3 * time.Second)})
	must(fmt.Fprintf(conn, "GET /v1/self HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", token))(t)
	if answer, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection is still open, after %.15q", answer)
	}
}

// The token ends long before the body's own time limit, which would be answered 400.
func TestAnUnfinishedBodyEndsWithItsToken(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	conn := s.connect(s.HTTP, s.tls)
	token := s.token(auth.Grant{Write: under(""), Expires: time.Now().Add(3 * time.Second)})
	conn.SetDeadline(time.Now().Add(frontend.Timeout))
	must(fmt.Fprintf(conn, "PUT /v1/objects/x HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\nhalf", token))(t)
	if answer, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) || !strings.HasPrefix(string(answer), "HTTP/1.1 401") {
		t.Errorf("the answer was %.15q: %v", answer, err)
	}
}
