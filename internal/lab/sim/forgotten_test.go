package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// rebootAll starts every server again without its witness.
func (s scene) rebootAll() {
	for _, m := range s.machines {
		s.stop(m)
	}
	for _, m := range s.machines {
		m.proven = false
		s.start(m)
	}
}

// forgetWrite leaves an acknowledged write on its acceptor's disk alone, and every server stopped.
// The writer has its disk of a moment before, and no ledger can tell.
func (s scene) forgetWrite() (acceptor *machine) {
	writer, acceptor, absent := s.member(0).machine, s.member(1).machine, s.member(2).machine
	s.do(writer.id, opWrite)
	s.stop(absent)
	snapshot, ledger := writer.disk.clone(), maps.Clone(acceptor.disk.ledger)
	s.do(writer.id, opWrite)
	s.stop(writer)
	s.stop(acceptor)
	snapshot.unwound, snapshot.old = writer.disk.clone(), true
	*writer.disk, acceptor.disk.ledger = *snapshot, ledger
	for _, m := range s.machines {
		s.require((m.disk.objects[0].Tag == s.objects[0].told) == (m == acceptor), "the write is not on the acceptor alone")
	}
	return acceptor
}

// The disks are as if the write had never been acknowledged. See journal/bugs/lone-damaged-write-after-power-cut.md.
func TestADamagedWriteThatItsWriterHasForgottenIsNotRetracted(t *testing.T) {
	play(t, func(s scene) {
		acceptor := s.forgetWrite()
		acceptor.disk.damaged[0] = s.objects[0].told
		s.rebootAll()
		s.awaitCatchUps()
		for range 10 {
			for _, m := range s.machines {
				s.require(s.read(m) != register.OK, "the object was read without its acknowledged value")
			}
			s.runFor(30 * time.Second)
		}
		s.do(acceptor.id, opWrite)
		s.do(s.others(acceptor)[0].id, opRead)
	})
}

// The absent member had acknowledged the write, and returns with its disk of a moment before.
func TestAnOldDiskWithoutASeatUndoesNoDisplacement(t *testing.T) {
	m := plain
	m.Servers = 4
	playWith(t, m, func(s scene) {
		writer, acceptor := s.member(0).machine, s.member(1).machine
		s.do(writer.id, opWrite)
		s.runFor(time.Second)
		snapshot, ledger := writer.disk.clone(), maps.Clone(acceptor.disk.ledger)
		s.loses = func(k *packet) bool { return k.to != writer.id && k.to != acceptor.id }
		s.do(writer.id, opWrite)
		s.stop(writer)
		s.stop(acceptor)
		s.runFor(100 * ms)
		snapshot.unwound, snapshot.old = writer.disk.clone(), true
		*writer.disk, writer.proven, acceptor.disk.ledger, s.loses = *snapshot, false, ledger, nil
		acceptor.disk.damaged[0] = s.objects[0].told
		s.start(acceptor)
		s.awaitDone(5*time.Minute, "the handover", func() bool { return !s.installed().Has(writer.id) })
		s.start(writer)
		s.runFor(3 * time.Minute)
		for _, m := range s.others(writer) {
			s.require(s.read(m) != register.OK, "the object was read without its acknowledged value")
			s.require(m.disk.records[0].Tentatives == nil, "the tag stays tentative, so no operator can put the value back")
		}
	})
}
