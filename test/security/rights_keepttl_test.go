package security

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestAWriteOnlyTokenLearnsNothingOfTheOldValue(t *testing.T) {
	s := visit(t, clustertest.Start(t, options()))
	const votes = 137
	for range votes {
		must(s.admin.Add(bounded(t), "poll/yes", 1))(t)
	}
	token := s.token(auth.Grant{Write: under("poll/")})
	if status := s.call("GET", "/v1/objects/poll/yes", token).StatusCode; status != 403 {
		t.Fatalf("a read: %d", status)
	}
	res := s.call("PUT", "/v1/objects/poll/yes?ttl=keep", token)
	version, _ := hex.DecodeString(strings.Trim(res.Header.Get("ETag"), `"`))
	if tag, _ := tags.Parse(version); tag.RMW == votes+1 {
		t.Errorf("the counter was %d, and a token that may not read it was told %d+1: %s, ETag %s", votes, tag.RMW-1, res.Status, res.Header.Get("ETag"))
	}
}
