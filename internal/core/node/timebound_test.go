package node

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

type boundHost struct {
	clockOnly
	saved uint64
}

func (h *boundHost) Time() uint64 { return 100e6 }

func (h *boundHost) SaveTimeBound(bound uint64) uint64 {
	h.saved = bound
	return 1
}

// A server that starts without its votes has seen as far as its bound, and tells its peers, who tell it.
// If that raised the bound, quick restarts would take it ever further into the future.
func TestABoundThatComesBackRaisesNoBound(t *testing.T) {
	const bound = 103e6
	h := &boundHost{}
	b := &timeBound{env: newEnv(Config{ID: 1, Region: "a", Boot: 7}, h), atStart: bound, written: bound, synced: bound}
	if !b.admits(nil, 2, Envelope{Body: &reconfig.Message{Seen: bound}}) || h.saved != 0 {
		t.Errorf("a server's own bound was held up, or raised it to %d", h.saved)
	}
	if b.admits(nil, 2, Envelope{Body: &reconfig.Message{Seen: bound + 1}}) || h.saved <= bound {
		t.Errorf("a later time was admitted at once, or left the bound at %d", h.saved)
	}
}
