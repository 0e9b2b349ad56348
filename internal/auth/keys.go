package auth

import (
	"bytes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
)

// KeysFile is all that a server's folder holds. Being one file, it can't be seen half rotated.
const KeysFile = "keys.pem"

// The blocks of a KeysFile, besides the server's certificate and private key.
const (
	BlockAuthority = "THESEUS AUTHORITY"    // the certificate that signs the servers'
	BlockSigner    = "THESEUS TOKEN SIGNER" // an Ed25519 public key
	BlockGossip    = "THESEUS GOSSIP KEY"   // the first seals, and any opens
)

// Keys are one revision of a server's credentials. They never change.
type Keys struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	signers     []ed25519.PublicKey
	gossip      []cipher.AEAD
	ticketKey   [32]byte // seals TLS sessions; the same at every server with this revision
}

// Revision grows with each change of the keys. It is the certificate's, so any client can see it.
func (k *Keys) Revision() int64 { return RevisionOf(k.certificate.Leaf) }

// RevisionOf reads the part of a serial number above its 64 random bits.
func RevisionOf(server *x509.Certificate) int64 {
	return new(big.Int).Rsh(server.SerialNumber, 64).Int64()
}

// Expires is when the certificate does.
func (k *Keys) Expires() time.Time { return k.certificate.Leaf.NotAfter }

func parseKeys(text []byte) (_ *Keys, err error) {
	k := &Keys{authorities: x509.NewCertPool(), ticketKey: sha256.Sum256(append([]byte("theseus session tickets"), bytes.ReplaceAll(text, []byte("\r"), nil)...))}
	if k.certificate, err = tls.X509KeyPair(text, text); err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if err := k.add(block); err != nil {
			return nil, fmt.Errorf("%s: %w", block.Type, err)
		}
	}
	if len(k.signers) == 0 || len(k.gossip) == 0 {
		return nil, errors.New("it lacks a token signer or a gossip key")
	}
	if err := k.verifyServer(k.certificate.Leaf); err != nil {
		return nil, fmt.Errorf("%w; see 'theseus credentials renew'", err)
	}
	return k, nil
}

func (k *Keys) add(block *pem.Block) error {
	switch block.Type {
	case BlockAuthority:
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		k.authorities.AddCert(authority)
	case BlockSigner:
		if len(block.Bytes) != ed25519.PublicKeySize {
			return errors.New("wrong size")
		}
		k.signers = append(k.signers, block.Bytes)
	case BlockGossip:
		aead, err := chacha20poly1305.NewX(block.Bytes)
		if err != nil {
			return err
		}
		k.gossip = append(k.gossip, aead)
	}
	return nil
}

func (k *Keys) verifyServer(server *x509.Certificate) error {
	_, err := server.Verify(x509.VerifyOptions{Roots: k.authorities, DNSName: tlsconn.ServerName})
	return err
}
