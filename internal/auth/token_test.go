package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/theseus-mem/theseus/internal/api"
)

var (
	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signers    = []ed25519.PublicKey{signingKey.Public().(ed25519.PublicKey)}
	encode     = base64.RawURLEncoding.EncodeToString
)

// byHand signs any payload, as an application in another language would.
func byHand(payload string) string {
	text := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode([]byte(payload))
	return text + "." + encode(ed25519.Sign(signingKey, []byte(text)))
}

func testGate() *Gate {
	keys := new(Keyring)
	keys.keys.Store(&Keys{signers: signers})
	return NewGate(keys)
}

func TestClaims(t *testing.T) {
	later := time.Now().Add(time.Hour).Unix()
	confused, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "a", "exp": later}).SignedString([]byte(signers[0]))
	for token, good := range map[string]bool{
		byHand(fmt.Sprintf(`{"sub":"a","exp":%d,"read":["x/"],"unknown":1}`, later)): true,
		byHand(fmt.Sprintf(`{"sub":"a","exp":%d,"read":"x/"}`, later)):               false,
		byHand(fmt.Sprintf(`{"sub":"a","exp":%d,"nbf":%[1]d}`, later)):               false,
		byHand(fmt.Sprintf(`{"exp":%d}`, later)):                                     false,
		byHand(`{"sub":"a"}`):                                                        false,
		byHand(`{"sub":"a","exp":1}`):                                                false,
		confused:                                                                     false, // signed with the public key, as a shared secret
	} {
		if _, err := testGate().Enter(token); (err == nil) != good || (!good && !errors.Is(err, api.ErrUnauthenticated)) {
			t.Errorf("%s: %v", token, err)
		}
	}
	for _, grant := range []Grant{{}, {Subject: "a", Read: []string{"\xff"}}, {Subject: strings.Repeat("a", MaxToken)}} {
		if _, err := Sign(signingKey, grant); err == nil {
			t.Errorf("signed %.40v", grant)
		}
	}
}

func TestALongTokenIsNotCalledForged(t *testing.T) {
	long := byHand(`{"sub":"a","exp":99999999999,"read":["` + strings.Repeat("x", MaxToken) + `"]}`)
	if _, err := verify(long, signers); !errors.Is(err, api.ErrUnauthenticated) || !strings.Contains(err.Error(), "the most is 8192") {
		t.Errorf("it is refused with %v", err)
	}
}

// FuzzForgery requires that no text but the genuine token's is accepted.
func FuzzForgery(f *testing.F) {
	genuine := byHand(`{"sub":"a","exp":99999999999,"read":["x/"]}`)
	for _, seed := range []string{genuine, genuine + "=", genuine + "\n", genuine[:len(genuine)-1], "..", encode([]byte(`{"alg":"none"}`)) + ".e30."} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := verify(token, signers); (err == nil) != (token == genuine) {
			t.Fatalf("%q: %v", token, err)
		}
	})
}

// FuzzClaims gets past the signature, with whatever a careless application might sign.
func FuzzClaims(f *testing.F) {
	f.Add(`{"sub":"a","exp":99999999999,"read":[""],"limits":{"requests_per_s":-1,"bytes_per_s":1}}`)
	f.Add(`{"sub":"a","exp":1e300,"admin":true}`)
	f.Fuzz(func(t *testing.T, payload string) {
		pass, err := testGate().Connect(byHand(payload), func(error) {})
		if err != nil {
			return
		}
		defer pass.Close()
		pass.Objects(immediate{}).Do(api.Request{Op: api.Get, Name: "x"}, func(api.Result) {})
		if pass.Grants(Admin, "") && !strings.Contains(payload, "true") {
			t.Fatalf("%q made an administrator", payload)
		}
	})
}
