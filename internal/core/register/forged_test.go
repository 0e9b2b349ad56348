package register

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// A client chooses its attempts' ids and times, and the order in which it sends them. The test
// fails by a panic.
func TestForgedAttemptsReachNoAssertion(t *testing.T) {
	for seed := range uint64(2000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		members := []quorum.ServerID{1, 2, 3, 4, 5}[:3+2*dice.IntN(2)]
		c := newCast(t, members...)
		for range 8 {
			times := []uint64{1 + dice.Uint64N(200), 1 + dice.Uint64N(200), 1 + dice.Uint64N(200)}
			slices.Sort(times)
			a := Attempt{ID: tags.NewWriteID(1, dice.Uint64N(2)), Born: times[0], From: (times[1] + 1) * dice.Uint64N(2), Until: times[2] + 2}
			at := members[dice.IntN(len(members))]
			c.copies[at].activate("k").writes.freeAt = 0
			c.write(at, "v", a)
			c.deliver(func(letter) bool { return dice.IntN(3) == 0 })
		}
		c.among(members...)
	}
}
