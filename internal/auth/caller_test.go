package auth_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// crypto/x509's error says whether it has tried a signature by an authority that the caller brought along.
func TestAStrangersAuthoritiesAreNeverTried(t *testing.T) {
	a, err := credentials.New(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	server, err := auth.Open(auth.Files{Dir: a.Path(credentials.ServerDir)})
	if err != nil {
		t.Fatal(err)
	}
	public, key, _ := ed25519.GenerateKey(nil)
	other, _, _ := ed25519.GenerateKey(nil)
	issue := func(name, issuer string, holder ed25519.PublicKey) []byte {
		template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
		der, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, holder, key)
		if err != nil {
			t.Fatal(err)
		}
		return der
	}
	chain := &tls.Certificate{Certificate: [][]byte{issue("leaf", "brought along", public), issue("brought along", "root", other)}, PrivateKey: key}

	l, _ := net.Listen("tcp", "127.0.0.1:0")
	defer l.Close()
	near, _ := net.Dial("tcp", l.Addr().String())
	defer near.Close()
	far, _ := l.Accept()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"theseus-peer"},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return chain, nil }}).Handshake()
	_, isPeer, err := server.Accept(t.Context(), far)
	if isPeer || err == nil || !strings.Contains(err.Error(), "unknown authority") || strings.Contains(err.Error(), "brought along") {
		t.Errorf("got %v, %v; want a refusal that has looked only at the leaf", isPeer, err)
	}
}
