package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"

	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
)

// peerProtocol is asked for by servers, and obliges them to show a certificate.
// Clients have none: a token can never pass for a server's credentials.
const peerProtocol = "theseus-peer"

// clientSuites are for native clients on Mono and Unity, which have no TLS 1.3.
// Like that version's, they have forward secrecy and authenticated encryption.
var clientSuites = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
}

func (k *Keys) config() *tls.Config {
	config := tlsconn.Base()
	config.Certificates = []tls.Certificate{k.certificate}
	return config
}

// allowResumption lets a client resume, at any server, a session that it began at another. That is only
// for TLS 1.3, which exchanges new keys as it resumes. In 1.2 the ticket key would open recorded traffic.
func (k *Keys) allowResumption(config *tls.Config, hello *tls.ClientHelloInfo) {
	if slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
		config.SessionTicketsDisabled = false
		config.SetSessionTicketKeys([][32]byte{k.ticketKey})
	}
}

// DialPeer secures a connection to another server. On failure it closes conn.
func (r *Keyring) DialPeer(ctx context.Context, conn net.Conn) (net.Conn, error) {
	keys := r.Current()
	config := keys.config()
	config.ServerName, config.RootCAs, config.NextProtos = tlsconn.ServerName, keys.authorities, []string{peerProtocol}
	secured, err := tlsconn.Client(ctx, conn, config)
	if err != nil {
		return nil, err
	}
	return secured, nil
}

// Accept secures a connection to the port that servers share with native clients.
func (r *Keyring) Accept(ctx context.Context, conn net.Conn) (secured net.Conn, isPeer bool, err error) {
	c := tlsconn.Server(conn, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		keys := r.Current()
		config := keys.config()
		if slices.Contains(hello.SupportedProtos, peerProtocol) {
			config.ClientAuth, config.ClientCAs, config.NextProtos = tls.RequireAnyClientCert, keys.authorities, []string{peerProtocol}
			config.VerifyConnection = keys.verifyCaller
		} else {
			config.MinVersion, config.CipherSuites = tls.VersionTLS12, clientSuites
			keys.allowResumption(config, hello)
		}
		return config, nil
	}})
	if err := c.HandshakeContext(ctx); err != nil {
		return nil, false, err
	}
	return c, len(c.ConnectionState().PeerCertificates) > 0, nil // only a server is asked for one
}

// verifyCaller checks a server's certificate against the cluster's authorities alone. crypto/tls would also
// try every other certificate that a stranger shows, with up to 100 signatures by keys of their choice.
func (k *Keys) verifyCaller(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("the caller showed no certificate")
	}
	_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: k.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	return err
}

// Trusts reports whether these keys still accept the server at the other end of conn.
func (k *Keys) Trusts(conn net.Conn) bool {
	c, ok := conn.(*tlsconn.Conn)
	if !ok {
		return false
	}
	shown := c.ConnectionState().PeerCertificates
	return len(shown) > 0 && k.verifyServer(shown[0]) == nil
}

// SecureRedis puts TLS on the Redis frontend.
func (r *Keyring) SecureRedis(l net.Listener) net.Listener {
	config := r.frontendConfig(func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &r.Current().certificate, nil })
	return securedListener{l, func(conn net.Conn) net.Conn { return tlsconn.Server(conn, config) }}
}

// SecureHTTP puts TLS on the HTTP frontend. It shows the public certificate, if
// there is one, except to Theseus's own tools, which ask for the cluster's by name.
func (r *Keyring) SecureHTTP(l net.Listener) net.Listener {
	config := r.frontendConfig(func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if public := r.public.Load(); public != nil && hello.ServerName != tlsconn.ServerName {
			return public, nil
		}
		return &r.Current().certificate, nil
	})
	return securedListener{l, func(conn net.Conn) net.Conn { return tlsconn.Uncorked(conn, config) }}
}

// frontendConfig admits TLS 1.2 as well, for the sake of stock clients.
func (r *Keyring) frontendConfig(choose func(*tls.ClientHelloInfo) (*tls.Certificate, error)) *tls.Config {
	config := tlsconn.Base()
	config.MinVersion, config.GetCertificate = tls.VersionTLS12, choose
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := config.Clone()
		r.Current().allowResumption(config, hello)
		return config, nil
	}}
}

type securedListener struct {
	net.Listener
	secure func(net.Conn) net.Conn
}

func (l securedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.secure(conn), nil
}
