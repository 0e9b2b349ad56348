package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// The disks reach their reserves before a large put begins, or once a member has accepted it.
func TestADiskInItsReserveStoresNoLargeCommit(t *testing.T) {
	m := plain
	m.Spaces = []space.Space{{Name: "s0", Shards: 1, Transactions: true}}
	for _, accepted := range []bool{false, true} {
		playWith(t, m, func(s scene) {
			s.createSpaces()
			setFull := func(full bool) {
				for _, m := range s.machines {
					m.proc.outOfRoom = full
				}
			}
			stored := func(name string) bool {
				return slices.ContainsFunc(s.machines, func(m *machine) bool { return len(m.disk.others[name].Value.Data) >= 1<<20 })
			}
			put := func(name string, size int, done func(node.Reply)) {
				p, data := s.listener(1), make([]byte, size)
				req := node.Request{Op: node.Write, Name: space.Qualify("s0", name), Value: register.Value{Data: data, Sum: api.Checksum(data)}, Timeout: 5 * time.Second}
				p.run(func() { p.do(req, done) })
			}
			setFull(!accepted)
			if put("{p}/x", 1<<20, func(node.Reply) {}); accepted {
				for limit := s.now + time.Second; !stored(update.PlaceProposals+"{p}") && s.now < limit; {
					s.runFor(ms)
				}
				setFull(true)
			}
			s.runFor(6 * time.Second)
			s.require(!stored("{p}/x") && stored(update.PlaceProposals+"{p}") == accepted, "a full disk has taken the value")

			setFull(false)
			served := false
			put("{p}/y", 1, func(r node.Reply) { served = r.Status == register.OK })
			s.runFor(6 * time.Second)
			s.require(served && stored("{p}/x") == accepted, "the place has not gone on from where it was")
		})
	}
}
