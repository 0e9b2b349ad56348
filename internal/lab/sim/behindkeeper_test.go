package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// installBehind drains a member. Its successor misses a write after the warm-up, and the other two members install it
// before it has filled. From then on it gets no listing, and the leaver hears their answers only if released is set.
func (s scene) installBehind(released bool) (leaver, successor *machine, acknowledged register.Tag) {
	return s.installBehindA(opWrite, released)
}

func (s scene) installBehindA(missed opKind, released bool) (leaver, successor *machine, acknowledged register.Tag) {
	leaver = s.member(0).machine
	s.do(leaver.id, opWrite)
	s.drain(leaver)
	s.addServer(leaver.region)
	successor = s.awaitMachine(func(m *machine) bool { return m.disk.records[0].Consent != nil })
	s.loses = func(k *packet) bool { return k.to == successor.id || k.from.id == successor.id }
	s.do(leaver.id, missed)
	acknowledged = leaver.disk.objects[0].Tag
	s.loses = func(k *packet) bool {
		return is[*reconfig.Listing](k) && k.to == successor.id || is[*reconfig.IsInstalled](k) && !released
	}
	s.stepUntil(func() bool { return !leaver.disk.records[0].View.Has(leaver.id) })
	s.runFor(2 * timing.Retire)
	s.require(successor.disk.records[0].View.Current.Has(successor.id), "the successor has no seat")
	s.require(successor.disk.objects[0].Tag.Less(acknowledged), "the successor is not behind")
	return leaver, successor, acknowledged
}

// The other two members die before they have released the leaver.
func TestASuccessorThatIsBehindKeepsTheLastCopy(t *testing.T) {
	play(t, func(s scene) {
		first, second := s.member(1), s.member(2)
		leaver, successor, acknowledged := s.installBehind(false)
		s.destroy(first.id, second.id)
		s.loses = nil
		s.runFor(2 * time.Minute)
		s.require(successor.disk.objects[0].Tag == acknowledged, "the acknowledged value is on the leaver alone")
		s.addServer(leaver.region)
		s.requireOutlived(leaver)
	})
}

// The other two members die just after they have said that they don't need it.
func TestALeaverKeepsItsCopyUntilItsSuccessorHasCaughtUp(t *testing.T) {
	play(t, func(s scene) {
		first, second := s.member(1), s.member(2)
		_, _, acknowledged := s.installBehind(true)
		s.destroy(first.id, second.id)
		s.require(s.newestOnAnyDisk(s.objects[0]).Tag == acknowledged, "the acknowledged value has gone with two members of three")
	})
}

// The same, but the leaver is then killed, and there is no other server.
func TestARecoveryFindsTheWritesThatASuccessorHadMissed(t *testing.T) {
	play(t, func(s scene) {
		first, second := s.member(1), s.member(2)
		leaver, successor, acknowledged := s.installBehind(true)
		s.destroy(first.id, second.id)
		s.loses = nil
		s.runFor(20 * time.Second)
		s.remove(leaver, "runs out of notice")
		s.runFor(10 * time.Second)
		s.recoverFromEverything(successor.proc)
		s.require(successor.disk.objects[0].Tag == acknowledged, "the acknowledged value has gone with the leaver")
		s.do(successor.id, opRead)
	})
}

// A flush promises that no write can come from a former member any more.
func TestAFlushAndADrainWaitUntilTheSuccessorHasCaughtUp(t *testing.T) {
	play(t, func(s scene) {
		member := s.member(1)
		leaver, successor, acknowledged := s.installBehind(true)
		s.require(!s.flush(member, acknowledged.Time+1), "the flush has succeeded, and the successor may yet pull from the leaver")
		s.require(!leaver.gone, "the leaver has not waited")
		s.loses = nil
		s.runFor(10 * time.Second)
		s.require(successor.disk.objects[0].Tag == acknowledged && leaver.gone, "the drain has not ended")
		s.require(s.flush(member, acknowledged.Time+1), "the flush is still refused")
	})
}

func TestARestartedSuccessorKeepsTheLastCopy(t *testing.T) {
	play(t, func(s scene) {
		first, second := s.member(1), s.member(2)
		leaver, successor, acknowledged := s.installBehind(false)
		s.destroy(first.id, second.id)
		s.stop(successor)
		s.start(successor)
		s.loses = nil
		s.runFor(2 * time.Minute)
		s.require(successor.disk.objects[0].Tag == acknowledged, "the acknowledged value is on the leaver alone")
		s.addServer(leaver.region)
		s.requireOutlived(leaver)
	})
}
