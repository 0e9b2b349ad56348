package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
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

// A record is due to be retired, and no ballot for that can succeed.
func TestADiskWhoseReserveIsSpentTakesNoPromise(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		setSpent := func(spent bool) {
			for _, m := range s.machines {
				m.proc.outOfRoom, m.proc.reserveSpent = spent && m != s.machines[0], spent && m != s.machines[0]
			}
		}
		full, promise := s.machines[1].disk, register.InternalPrefix+"p"+register.InternalPrefix+"q"+o.prefix
		s.trade(s.machines[0].proc, o, transfer)
		s.runFor(200 * ms)
		setSpent(true)
		s.loses = func(k *packet) bool { _, copies := k.Body.(*reconfig.Values); return copies } // anti-entropy spreads any tombstone
		before := full.others[promise].Tag
		s.runFor(time.Minute)
		s.require(!before.IsZero() && plainOf(full.others[promise].Tag) == plainOf(before), "a full disk has promised another ballot")
		setSpent(false)
		s.trade(s.machines[1].proc, o, transfer)
	})
}

// The last of the deletes waits for longer than a client's attempt may take to arrive.
func TestDeletesOnAFullDiskTakeTurnsAndAllSucceed(t *testing.T) {
	playBank(t, plain, func(s scene, _ *place) {
		const deletes = 420 // 3.5 s of turns
		for _, m := range s.machines {
			m.fullness = node.DiskNearlyFull | node.DiskFull
		}
		s.runFor(10 * time.Second)
		p, began, succeeded, ended := s.machines[0].proc, s.now, 0, 0
		for i := range deletes {
			born := s.clientTime(p)
			req := node.Request{Op: node.Write, Name: space.Qualify("bank", fmt.Sprintf("%01000d", i)), Value: register.Value{Deleted: true}, Timeout: 5 * time.Second}
			req.Attempt = register.Attempt{ID: tags.WriteID{Boot: 1, Seq: uint64(i + 1)}, Born: born, Until: born + 100_000}
			p.run(func() {
				p.do(req, func(r node.Reply) {
					if ended++; r.Status == register.OK {
						succeeded++
					}
				})
			})
		}
		s.stepUntil(func() bool { return ended == deletes })
		s.require(succeeded == deletes && s.now-began > 3*time.Second, fmt.Sprint(succeeded, " deletes succeed, in ", s.now-began))
	})
}
