package conformance

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// trusting starts a driver that trusts a CA. Node takes that from its environment.
func (l *language) trusting(t testing.TB, ca string) *driver {
	return l.start(t, "NODE_EXTRA_CA_CERTS="+ca)
}

func TestCredentials(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.Secure = true
	c := clustertest.Start(t, opts)
	ca := filepath.Join(c.Credentials(), credentials.CAFile)
	each(t, func(t *testing.T, l *language) {
		target, file, own := l.target("https", c.Servers()...), filepath.Join(t.TempDir(), "token"), l.name+"/"
		login := []string{"ca_file=" + ca, "token_file=" + file}
		grant := func(life time.Duration) (ends time.Time) {
			ends = time.Now().Add(life)
			token := must(credentials.Token(c.Credentials(), auth.Grant{Subject: l.name, Expires: ends, Read: []string{own}, Write: []string{own}}))(t)
			check(t, os.WriteFile(file+".new", []byte(token+"\n"), 0o600))
			check(t, os.Rename(file+".new", file))
			return ends
		}

		d := l.trusting(t, ca)
		check(t, os.WriteFile(file, []byte("forged"), 0o600))
		d.send("connect", append(login, "target="+target, "timeout=20000")...).want("unauthenticated")

		ends := grant(4 * time.Second)
		d.connect(target, login...)
		grant(time.Hour)
		large := value(string(make([]byte, 200<<10)))
		d.do("put", "name="+own+"ball", large)
		d.send("get", "name="+own+"ball").want("ok", large)
		d.send("put", "name=other/ball", value("1")).want("denied")
		d.send("watch", "name=other/ball").want("denied")
		w := d.send("watch", "name="+own+"ball")
		w.want("event", large)
		time.Sleep(time.Until(ends.Add(500 * time.Millisecond)))
		d.do("put", "name="+own+"ball", value("after the first token"))
		w.want("event", value("after the first token"))
	})
}

// TestCertificates shows each client certificates that differ from a good one in one way.
func TestCertificates(t *testing.T) {
	t.Parallel()
	hour := time.Now().Add(time.Hour)
	genuine, forger := newAuthority(t), newAuthority(t) // with the same name
	ca := filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(ca, append(newAuthority(t).pem("An older authority"), genuine.pem(authorityName)...), 0o600))
	stolen := genuine.issue(t, tlsconn.ServerName, hour)
	stolen.PrivateKey = forger.key
	each(t, func(t *testing.T, l *language) {
		d := l.trusting(t, ca)
		connect := func(shown tls.Certificate, timeout string) (*fake, *call) {
			f := newFakes(t, &tls.Config{Certificates: []tls.Certificate{shown}}, "a")[0]
			return f, d.send("connect", "target="+f.target(l), "ca_file="+ca, "timeout="+timeout)
		}
		_, good := connect(genuine.issue(t, tlsconn.ServerName, hour), "20000")
		good.want("ok")
		for fault, shown := range map[string]tls.Certificate{
			"forged":      forger.issue(t, tlsconn.ServerName, hour),
			"expired":     genuine.issue(t, tlsconn.ServerName, time.Now().Add(-time.Minute)),
			"misnamed":    genuine.issue(t, "other.example", hour),
			"without key": stolen,
		} {
			f, c := connect(shown, "500")
			if a := c.next(); a.status != "unavailable" || len(f.hellos) > 0 {
				t.Errorf("a certificate that is %s: %v, after %d hellos", fault, a, len(f.hellos))
			} else {
				t.Logf("%s: %s", fault, a.Get("message"))
			}
		}
	})
}

const authorityName = "Theseus authority"

type authority struct{ key *ecdsa.PrivateKey }

func newAuthority(t *testing.T) authority {
	return authority{must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)}
}

func template(name string, ends time.Time) *x509.Certificate {
	return &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: ends}
}

func (a authority) pem(name string) []byte {
	ca := template(name, time.Now().Add(time.Hour))
	ca.IsCA, ca.BasicConstraintsValid, ca.KeyUsage = true, true, x509.KeyUsageCertSign
	der, _ := x509.CreateCertificate(rand.Reader, ca, ca, a.key.Public(), a.key) // a failure shows in the first handshake
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func (a authority) issue(t *testing.T, name string, ends time.Time) tls.Certificate {
	leaf, key := template(name, ends), newAuthority(t).key
	if leaf.DNSNames = []string{name}; name == tlsconn.ServerName {
		leaf.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)}
	}
	der := must(x509.CreateCertificate(rand.Reader, leaf, template(authorityName, ends), key.Public(), a.key))(t)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}
