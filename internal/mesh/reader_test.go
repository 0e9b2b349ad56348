package mesh

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/mesh/frame"
)

func FuzzControlFrame(f *testing.F) {
	a, b := pair(f, "")
	linkUp(f, a, b)
	var open *link
	a.eachLink(func(l *link) { open = l })
	for kind, size := range map[frame.Kind]int{kindProgress: 8, kindPing: 8, kindPong: 32, kindFollow: 8, kindGreeting: 40} {
		f.Add(uint8(kind), make([]byte, size))
	}
	f.Fuzz(func(_ *testing.T, kind uint8, payload []byte) {
		if frame.Kind(kind) == kindBye {
			return // a link takes only one
		}
		_ = newReceiver(open, b.hello()).control(frame.Kind(kind), payload)
	})
}
