package security

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Each withdrawal reads a value that is worth minutes of the token's rate, and sends none of it.
func TestAWithdrawalIsChargedForWhatItReads(t *testing.T) {
	opts := options()
	opts.Servers, opts.Shards = 4, 4
	s := visit(t, clustertest.Start(t, opts))
	s.put("mine/mesh", strings.Repeat("v", client.MaxValue))
	for _, s.Server = range s.cluster.Running() {
		for kind, req := range map[string]*pb.Request{
			"plain":     {Op: del},
			"an update": {Op: pb.Op_OP_UPDATE, Update: &pb.Update{Action: pb.Action_ACTION_ADD, Delta: 1}},
		} {
			token := s.token(auth.Grant{Subject: kind, Read: under("mine/"), Write: under("mine/"), Limits: auth.Limits{BytesPerSecond: 1000}})
			conn := s.frames(s.native())
			conn.send(hello(token))
			nonce := conn.next().Connection
			req.Name, req.TimeoutMs = []byte("mine/mesh"), 60_000
			eventually(t, "the rate stops the withdrawals of a write that is "+kind, func() bool {
				now := uint64(time.Now().UnixMicro())
				req.Retry = &pb.Retry{Id: make([]byte, api.WriteIDSize), Born: now - 2, Until: now + 500_000, Withdraw: true, Connection: nonce}
				if rand.Read(req.Retry.Id); req.Op == del {
					req.Retry.From = now - 1
				}
				conn.send(req)
				return strings.Contains(conn.next().Error, "bytes a second")
			})
		}
	}
}

// A check of a signature is costly, and only handshakes are paced.
func forgedAfterAdmission(s site) {
	conn, token := s.connect(s.HTTP, s.tls), s.token(auth.Grant{})
	forged := token[:len(token)-10] + "AAAAAAAAAA"
	in := bufio.NewReader(conn)
	for _, shown := range []string{token, token, forged} {
		fmt.Fprintf(conn, "GET /v1/self HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", shown)
		res := must(http.ReadResponse(in, nil))(s.t)
		if io.Copy(io.Discard, res.Body); res.Close != (shown == forged) || res.Close != (res.StatusCode == http.StatusUnauthorized) {
			s.t.Errorf("%s, and closed: %v", res.Status, res.Close)
		}
	}
}
