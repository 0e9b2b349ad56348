package register

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func keyedIndex(key DigestKey) *index {
	x := &newStage(quorum.View{Current: config(1, 1, 2, 3)}).index
	x.SetDigestKey(key)
	return x
}

// A peer with another key must be told every name.
func TestDigestsUnderDifferentKeysMatchNowhere(t *testing.T) {
	mine, theirs := keyedIndex(DigestKey{1}).Digest(), keyedIndex(DigestKey{2}).Digest()
	for b := range mine {
		if mine[b] == theirs[b] || mine[b] == 0 {
			t.Errorf("the sum of empty bucket %d can be foreseen", b)
		}
	}
	if (DigestKey{1}).SumEntries(nil) == 0 {
		t.Error("the sum of no entries can be foreseen")
	}
}

func TestACopyIsRekeyedWhileItChanges(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	x, before, after := keyedIndex(DigestKey{1}), keyedIndex(DigestKey{1}), keyedIndex(DigestKey{2})
	change := func(times int) {
		for range times {
			e := Entry{Name: fmt.Sprint(r.IntN(300)), Tag: Tag{Time: r.Uint64N(4)}} // the zero Tag removes the name
			x.set(e)
			before.set(e)
			after.set(e)
		}
	}
	change(500)
	for x.SetDigestKey(DigestKey{2}); x.Rekeying(); x.Rekey(7) {
		if change(20); x.Digest() != before.Digest() {
			t.Fatal("the old digest is not kept up meanwhile")
		}
	}
	if x.Digest() != after.Digest() {
		t.Fatal("the new digest is wrong")
	}
}
