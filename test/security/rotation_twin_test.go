package security

import (
	"crypto/tls"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// The status has one address for each id, so a twin hides a server that still has clients.
func TestACheckWaitsForAServerThatIsOnlyInTheStableName(t *testing.T) {
	t.Parallel()
	opts := options()
	opts.Credentials = filepath.Join(t.TempDir(), "credentials")
	must(theseus(t, "credentials", "new", opts.Credentials))(t)
	c := clustertest.Start(t, opts)
	keys := filepath.Join(opts.Credentials, credentials.ServerDir, auth.KeysFile)
	old := must(tls.LoadX509KeyPair(keys, keys))(t)
	must(theseus(t, "credentials", "rotate", opts.Credentials, "trust"))(t)
	latest := must(tls.LoadX509KeyPair(keys, keys))(t)
	checkAt := func(addresses ...string) {
		must(theseus(t, "credentials", "check", opts.Credentials, "--addr", strings.Join(addresses, ","), "--timeout", waitLimit.String()))(t)
	}
	checkAt(c.Addresses()...)

	const behindFor = 2
	var handshakes atomic.Int64
	hidden := httptest.NewUnstartedServer(nil)
	hidden.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		shown := latest
		if handshakes.Add(1) <= behindFor {
			shown = old
		}
		return &tls.Config{Certificates: []tls.Certificate{shown}}, nil
	}}
	hidden.StartTLS()
	defer hidden.Close()
	named := append(c.Addresses(), hidden.Listener.Addr().String())
	if checkAt(named...); handshakes.Load() <= behindFor {
		t.Error("the check passed while a server had the old keys")
	}
	hidden.Close()
	checkAt(named...) // a stale name holds nothing up
}
