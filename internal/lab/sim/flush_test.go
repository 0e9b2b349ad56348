package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// flush makes one attempt to flush a write whose tags are all before the given time.
func (s scene) flush(p *process, before uint64) (ok bool) {
	req := node.Request{Op: node.Flush, Name: s.objects[0].name, Known: register.Tag{Time: before, Boot: 1}, Timeout: 200 * ms}
	p.run(func() { p.do(req, func(r node.Reply) { ok = r.Status == register.OK }) })
	s.runFor(req.Timeout + ms)
	return ok
}

// A write is on one member's disk, and that member is cut off. Whenever a flush succeeds, the write must not surface later.
// The member may keep its seat, take it back from a stand-in, or lose it for good while the network holds its messages.
func TestAFlushedWriteNeverSurfaces(t *testing.T) {
	for _, servers := range []int{3, 4} {
		for _, away := range []time.Duration{1500 * ms, 2 * time.Second, 2500 * ms, 15 * time.Second, 3 * time.Minute} {
			for _, holds := range []bool{false, true} {
				t.Run(fmt.Sprint(servers, " servers ", away, " ", holds), func(t *testing.T) {
					playWith(t, withHeartbeats(servers, 1), func(s scene) { s.flushLoneWrite(away, holds) })
				})
			}
		}
	}
}

func (s scene) flushLoneWrite(away time.Duration, holds bool) {
	writer, holder := s.member(0), s.member(1)
	s.do(writer.id, opWrite)
	for _, p := range s.running() {
		p.liedUntil = s.now + 2*time.Second // gossip lists everyone, so the plan stays out of it
	}
	s.cut(writer.machine, s.member(2).machine, 200*ms, false)
	for _, other := range s.machines {
		s.cut(holder.machine, other, away, false)
	}
	var late []*packet
	s.loses = func(k *packet) bool {
		if m, ok := k.Body.(*register.Message); ok && holds && k.from == holder && m.Kind == register.Store && s.isCut(holder.machine, writer.machine) {
			late = append(late, k)
		}
		return false
	}
	healedAt := s.now + away
	s.call(writer, opWrite, s.objects[0], 30*ms, nil)
	s.runFor(100 * ms)
	lost := holder.disk.objects[0].Tag
	s.require(writer.disk.objects[0].Tag.Less(lost), "the write is not on one disk")
	for _, other := range s.machines {
		s.cut(other, holder.machine, healedAt-s.now, false)
	}

	for !s.flush(writer, lost.Time+1) {
		s.require(s.now < healedAt+time.Minute, "no flush succeeds")
	}
	s.require(len(s.machines) == 3 || away < time.Minute || s.now < healedAt, "the flush waited for a member that had been replaced")
	s.do(writer.id, opRead)
	flushed := s.objects[0].told
	s.runFor(max(healedAt-s.now, 0))
	s.require(!holds || len(late) > 0, "the network holds no copy of the write")
	for _, k := range late {
		s.deliver(k)
	}
	s.runFor(time.Minute)
	for _, id := range s.installed().Members {
		s.do(id, opRead)
	}
	s.require(s.objects[0].told == flushed, "the write surfaced after its flush")
}
