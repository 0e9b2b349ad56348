package security

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// waitLimit bounds every wait. Reaching it means stuck, not slow.
const waitLimit = 60 * time.Second

func options(flags ...string) cluster.Options {
	return cluster.Options{Secure: true, Shards: 16, Cores: 2, Flags: flags}
}

// site is one server of a secured cluster, as one test sees it.
type site struct {
	*cluster.Server
	t       *testing.T
	cluster *cluster.Cluster
	tls     *tls.Config
	admin   *client.Client
}

func visit(t *testing.T, c *cluster.Cluster) site {
	s := site{Server: c.Running()[0], t: t, cluster: c, tls: must(c.TLS())(t)}
	s.admin = s.dial()
	return s
}

// dial connects as the administrator, unless opts say otherwise.
func (s site) dial(opts ...client.Option) *client.Client {
	s.t.Helper()
	db := must(client.Dial(bounded(s.t), s.Address, s.cluster.Login(append(opts, client.Pinned())...)...))(s.t)
	s.t.Cleanup(func() { db.Close() })
	return db
}

// token lasts an hour, and has the test for its subject, unless the grant says otherwise.
func (s site) token(grant auth.Grant) string {
	if grant.Subject == "" {
		grant.Subject = s.t.Name()
	}
	if grant.Expires.IsZero() {
		grant.Expires = time.Now().Add(time.Hour)
	}
	token, err := credentials.Token(s.cluster.Credentials(), grant)
	if err != nil {
		s.t.Error(err)
	}
	return token
}

func (s site) put(name, value string) {
	s.t.Helper()
	must(s.admin.Put(bounded(s.t), name, []byte(value)))(s.t)
}

func (s site) value(name string) string {
	s.t.Helper()
	return string(must(s.admin.Get(bounded(s.t), name))(s.t).Value)
}

// otherCluster returns the credentials folder of a stranger.
func otherCluster(t *testing.T) string {
	dir := t.TempDir()
	must(credentials.New(dir, nil))(t)
	return dir
}

func under(prefixes ...string) []string { return prefixes }

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	t.Cleanup(cancel)
	return ctx
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// TestAttacks shares one cluster, which must come through them all.
func TestAttacks(t *testing.T) {
	public := otherCluster(t) + "/server/keys.pem" // stands in for a certificate that browsers trust
	c := clustertest.Start(t, options("--allow-origin", "*.example.com", "--http-cert", public, "--http-key", public))
	for name, attack := range map[string]func(site){
		"bad tokens":         badTokens,
		"long tokens":        longTokens,
		"forged on HTTP":     forgedAfterAdmission,
		"rights":             rights,
		"rights in spaces":   rightsInSpaces,
		"rights to update":   rightsToUpdate,
		"verbs in Redis":     verbsInRedis,
		"verbs in HTTP":      verbsInHTTP,
		"an owner retries":   retriedByAnOwner,
		"refreshing":         refreshing,
		"operators' pages":   operatorsPages,
		"operators' calls":   operatorsCalls,
		"in the clear":       inTheClear,
		"origins":            origins,
		"public certificate": publicCertificate,
		"expiry":             expiry,
		"renewal":            renewal,
		"narrowing":          narrowing,
		"limits":             limits,
		"greedy watches":     greedyWatches,
		"costly listings":    costlyListings,
		"Redis commands":     redisCommands,
		"Redis subscribers":  redisSubscribers,
		"Redis patterns":     redisPatterns,
		"event streams":      eventStreams,
		"strange servers":    strangeServers,
		"client as server":   clientAsServer,
		"injected gossip":    injectedGossip,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			attack(visit(t, c))
		})
	}
}
