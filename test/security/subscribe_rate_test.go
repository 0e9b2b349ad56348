package security

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// A subscription sends no value, but its server reads one, which is worth minutes of this token's rate.
func TestASubscriptionIsChargedForItsFirstRead(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	s.put("mesh", strings.Repeat("v", client.MaxValue))
	login := "AUTH " + s.token(auth.Grant{Read: under(""), Limits: auth.Limits{BytesPerSecond: 1000}})
	subscriber, reader := s.redis(), s.redis()
	subscriber.expect(login, "+OK")
	reader.expect(login, "+OK")
	subscriber.expect("SUBSCRIBE __keyspace@0__:mesh", "*3")
	reader.expect("GET absent", "-UNAVAILABLE")
}
