package security

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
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
	if etag := res.Header.Values("ETag"); res.StatusCode != 204 || len(etag) > 0 { // a version would give the count away
		t.Errorf("a token that may not read the counter was told %s, ETag %q", res.Status, etag)
	}
}
