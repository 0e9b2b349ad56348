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
