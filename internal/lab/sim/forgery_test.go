package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// script is a source of chance that reads from a fuzzer's input.
type script struct{ left []byte }

func (s *script) Uint64() uint64 {
	b := byte(0x55) // for ever after; not zero, which rand would reject
	if len(s.left) > 0 {
		b, s.left = s.left[0], s.left[1:]
	}
	return uint64(b) * 0x0101010101010101
}

// FuzzForgedAttempts lets the fuzzer make the forger's choices, and steer them by coverage. The
// cluster has no faults but short cuts, which the fuzzer chooses too.
func FuzzForgedAttempts(f *testing.F) {
	for seed := range uint64(8) {
		input := make([]byte, 600)
		rand.NewChaCha8([32]byte{byte(seed)}).Read(input)
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		m := plain
		m.Servers, m.Timeout = 4, time.Second
		playWith(t, m, func(s scene) {
			choices := &script{input[:min(len(input), 2000)]}
			d := dice{rand.New(choices)}
			s.forged = s.newCounter("f")
			for len(choices.left) > 0 {
				if d.chance(100) {
					s.cut(oneOf(d, s.machines...), oneOf(d, s.machines...), d.spell(time.Second), d.chance(500))
				}
				s.forge(d, oneOf(d, s.running()...))
				s.runFor(oneOf(d, 0, 0, ms, 6*ms, 20*ms, 200*ms))
			}
			s.runFor(2 * time.Second)
			s.do(1, opWrite)
			s.do(2, opRead)
			s.useForgedObject()
		})
	})
}
