package security

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Each change of expiry stores a value that is worth minutes of the token's rate. Some server has no copy of it.
func TestAChangeOfExpiryIsChargedForItsValue(t *testing.T) {
	opts := options()
	opts.Servers, opts.Shards = 4, 4
	s := visit(t, clustertest.Start(t, opts))
	s.put("mine/mesh", strings.Repeat("v", client.MaxValue))
	for _, s.Server = range s.cluster.Running() {
		token := s.token(auth.Grant{Read: under("mine/"), Write: under("mine/"), Limits: auth.Limits{BytesPerSecond: 1000}})
		conn := s.frames(s.native()).expect(hello(token), ok)
		for _, want := range []pb.Code{ok, pb.Code_CODE_UNAVAILABLE} {
			conn.expect(&pb.Request{Op: pb.Op_OP_UPDATE, Name: []byte("mine/mesh"), TimeoutMs: 60_000,
				Update: &pb.Update{Action: pb.Action_ACTION_EXPIRE, TtlMs: 3_600_000}}, want)
		}
	}
}
