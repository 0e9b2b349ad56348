package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func TestASequencerInItsReserveStoresNoLargeProposal(t *testing.T) {
	m := plain
	m.Spaces = []space.Space{{Name: "s0", Shards: 1, Transactions: true}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		for _, m := range s.machines {
			m.proc.outOfRoom = true
		}
		p, data := s.listener(1), make([]byte, 1<<20)
		put := node.Request{Op: node.Write, Name: space.Qualify("s0", "{p}/x"), Value: register.Value{Data: data, Sum: api.Checksum(data)}, Timeout: 5 * time.Second}
		p.run(func() { p.do(put, func(node.Reply) {}) })
		s.runFor(10 * time.Second)
		for _, m := range s.machines {
			for name, o := range m.disk.others {
				if len(o.Value.Data) >= len(data) {
					s.failf("%v has stored %q", m.id, name)
				}
			}
		}
	})
}
