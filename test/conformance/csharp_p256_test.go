package conformance

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"fmt"
	"math/big"
	"testing"
)

// TestCSharpSignatures requires P256.cs to agree with Go's ECDSA. The keys 1 and -1 make its sums meet
// equal and opposite points, and a hash of -rd makes the result infinite.
func TestCSharpSignatures(t *testing.T) {
	t.Parallel()
	order, one := elliptic.P256().Params().N, big.NewInt(1)
	sum := func(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
	neg := func(a *big.Int) *big.Int { return new(big.Int).Sub(order, a) }
	times := func(a, b *big.Int) *big.Int { return new(big.Int).Mod(new(big.Int).Mul(a, b), order) }
	random := func(seed string) *big.Int { hash := sha256.Sum256([]byte(seed)); return new(big.Int).SetBytes(hash[:]) }
	wide := func(n *big.Int) []byte { return n.FillBytes(make([]byte, 32)) }
	keyOf := func(d *big.Int) (*ecdsa.PublicKey, []byte) {
		key := &must(ecdsa.ParseRawPrivateKey(elliptic.P256(), wide(d)))(t).PublicKey
		return key, must(key.Bytes())(t)
	}
	var cases, want []string
	for _, d := range []*big.Int{one, big.NewInt(2), neg(one), random("a key"), random("another")} {
		key, point := keyOf(d)
		try := func(hash, r, s *big.Int) bool {
			valid := ecdsa.Verify(key, wide(hash), r, s)
			cases, want = append(cases, fmt.Sprintf("%x,%x,%x,%x", point, wide(hash), r.Bytes(), s.Bytes())), append(want, fmt.Sprint(valid))
			return valid
		}
		for i, hash := range []*big.Int{new(big.Int), order, sum(order, one), random("a certificate")} {
			k := random(fmt.Sprint("a nonce", d, i))
			_, nonce := keyOf(k)
			r := times(new(big.Int).SetBytes(nonce[1:33]), one)
			s := times(new(big.Int).ModInverse(k, order), sum(hash, times(r, d)))
			if !try(hash, r, s) || !try(hash, r, neg(s)) {
				t.Fatal("the test's own signature is bad")
			}
			try(sum(hash, one), r, s)
			try(neg(times(r, d)), r, s)
			for _, bad := range []*big.Int{new(big.Int), one, order, neg(r), sum(r, order), sum(s, order)} {
				try(hash, bad, s)
				try(hash, r, bad)
				try(hash, bad, bad)
			}
		}
	}
	got := withInternals(t, "Signatures.cs")(cases...)
	for i := range cases {
		if got[i] != want[i] {
			t.Errorf("%s: got %s", cases[i], got[i])
		}
	}
}
