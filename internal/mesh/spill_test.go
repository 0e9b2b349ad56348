package mesh

import (
	"encoding/binary"
	"testing"
)

func TestBackedUpLaneSpillsAndLosesNothing(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "")
	linkUp(t, a, b)
	body, sent := make([]byte, 256<<10), uint64(0)
	burst := func() {
		a.cfg.Loop.Call(func() { // so that nothing is written meanwhile
			for range 8 {
				if a.Send(b.id, LaneBulk|AnyOrder, binary.BigEndian.AppendUint64(nil, sent), body) {
					sent++
				}
			}
		})
		eventually(t, "the burst arrives", func() bool { return uint64(len(b.got())) >= sent })
	}
	eventually(t, "the spares open", func() bool { burst(); return a.Stats().Links == 3+bulkSpares })
	burst()
	seen := map[uint64]bool{}
	for _, r := range b.got() {
		seen[binary.BigEndian.Uint64(r.frame)] = true
	}
	if uint64(len(seen)) != sent || len(b.got()) != len(seen) {
		t.Errorf("sent %d frames; %d arrived, %d of them different", sent, len(b.got()), len(seen))
	}
}
