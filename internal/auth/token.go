package auth

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"github.com/theseus-mem/theseus/internal/api"
)

const (
	// MaxToken lets a token fit in the first read of every frontend.
	MaxToken = 8 << 10
	// maxLife catches mistakes in a token's expiry.
	maxLife = 3653 * 24 * time.Hour
)

// claims are what Sign writes. A token is a plain JWT, which an application can sign in any language.
type claims struct {
	jwt.RegisteredClaims
	Grant
}

// Sign makes a token.
func Sign(key ed25519.PrivateKey, g Grant) (string, error) {
	if tidied(g.Subject) == "" {
		return "", errors.New("a token needs a subject")
	}
	if time.Until(g.Expires) > maxLife {
		return "", errors.New("a token lasts for ten years at most")
	}
	if err := g.check(); err != nil {
		return "", err
	}
	for _, text := range append(g.Texts(), g.Subject) {
		if !utf8.ValidString(text) { // JSON would turn it into another
			return "", fmt.Errorf("%q is not UTF-8", text)
		}
	}
	registered := jwt.RegisteredClaims{Subject: g.Subject, ExpiresAt: jwt.NewNumericDate(g.Expires), IssuedAt: jwt.NewNumericDate(cmp.Or(g.Issued, time.Now()))}
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims{registered, g}).SignedString(key)
	if len(token) > MaxToken {
		return "", fmt.Errorf("the token would have %d bytes, and the most is %d: use fewer prefixes", len(token), MaxToken)
	}
	return token, err
}

var (
	errNoToken = unauthenticated("this server needs a token")
	errForged  = unauthenticated("the token is malformed, or not signed by this cluster")
	errExpired = unauthenticated("the token has expired")
	errEarly   = unauthenticated("the token is not valid yet")
	errRetired = unauthenticated("the key that signed the token has been retired")
	errRevoked = unauthenticated("the token has been revoked")
	errUndated = unauthenticated("the subject's earlier tokens have been revoked, so a new one needs the claim iat, with the time of its signing in seconds")
	errTooLong = unauthenticated("the token would last for more than ten years")

	parser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())
)

func unauthenticated(why string) error { return fmt.Errorf("%w: %s", api.ErrUnauthenticated, why) }

// verified is a grant whose signature has been checked. It never changes.
type verified struct {
	Grant
	digest     uint64 // of the subject
	tidyDigest uint64 // of the subject as it is revoked; see tidied
	notBefore  time.Time
	signer     ed25519.PublicKey
}

func verify(token string, signers []ed25519.PublicKey) (*verified, error) {
	if token == "" {
		return nil, errNoToken
	}
	if len(token) > MaxToken {
		return nil, unauthenticated(fmt.Sprintf("the token has %d bytes, and the most is %d: use fewer prefixes", len(token), MaxToken))
	}
	if strings.ContainsAny(token, "\r\n") { // which base64 would skip
		return nil, errForged
	}
	for _, signer := range signers {
		var c rawClaims
		if _, err := parser.ParseWithClaims(token, &c, func(*jwt.Token) (any, error) { return signer, nil }); err != nil {
			continue
		}
		v, err := parseClaims(c.text)
		if err != nil {
			return nil, unauthenticated("the token's claims are refused: " + err.Error())
		}
		v.signer, v.digest, v.tidyDigest = signer, digestOf(v.Subject), digestOf(tidied(v.Subject))
		return v, nil
	}
	return nil, errForged
}

// current says why the token doesn't count now, if it doesn't.
func (v *verified) current(now time.Time, signers []ed25519.PublicKey) error {
	switch {
	case !now.Before(v.Expires):
		return errExpired
	case v.Expires.Sub(now) > maxLife:
		return errTooLong
	case now.Before(v.notBefore):
		return errEarly
	case !slices.ContainsFunc(signers, func(k ed25519.PublicKey) bool { return string(k) == string(v.signer) }):
		return errRetired
	}
	return nil
}
