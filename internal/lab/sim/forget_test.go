package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// forgetAt runs the command to its end.
func (s scene) forgetAt(p *process, named ...quorum.ServerID) (lost []quorum.Shard, err error) {
	s.runForget(p, named, func(shards []quorum.Shard, refusal error) { lost, err = shards, refusal })
	s.awaitDone(time.Minute, "'forget'", func() bool { return !p.forgetting })
	return lost, err
}

// rebootBeside reboots m while the others are destroyed.
func (s scene) rebootBeside(m *machine, destroyed ...*machine) {
	s.stop(m)
	for _, other := range destroyed {
		s.remove(other, "is destroyed")
	}
	s.runFor(time.Second)
	m.proven, s.noOperator = false, true
	s.start(m)
	s.runFor(15 * time.Second)
	s.require(m.proc.catchesUp(0), "the copy votes without the destroyed servers' word")
}

func TestForgetEndsAWaitAndCanBeRepeated(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		rebooted, destroyed, at := s.member(0).machine, s.member(1).machine, s.outsider()
		s.do(rebooted.id, opWrite)
		s.rebootBeside(rebooted, destroyed)
		s.require(s.read(at.machine) != register.OK, "the shard serves")
		for range 3 { // the last comes when the server holds nothing
			lost, err := s.forgetAt(at, destroyed.id)
			s.require(err == nil && len(lost) == 0, "the command fails")
			s.do(at.id, opRead)
			s.runFor(10 * time.Second)
		}
		s.require(!s.installed().Has(destroyed.id), "the server has not been replaced")
	})
}

func TestForgetLeavesALostShardAlone(t *testing.T) {
	m := plain
	m.Servers = 4
	playWith(t, m, func(s scene) {
		rebooted, first, second, at := s.member(0).machine, s.member(1).machine, s.member(2).machine, s.outsider()
		s.do(rebooted.id, opWrite)
		s.rebootBeside(rebooted, first, second)
		lost, err := s.forgetAt(at, first.id, second.id)
		s.require(err == nil && slices.Equal(lost, []quorum.Shard{0}), "the shard is not reported")
		s.runFor(time.Minute)
		s.require(rebooted.proc.catchesUp(0) && s.read(at.machine) != register.OK, "the shard has been restarted")
		s.require(len(at.node.Status().Waits()[0].For) == 2, "the copy would vote beside either server, were it to return")
	})
}

func TestForgetIsRefused(t *testing.T) {
	m := plain
	m.Servers, m.Replicas = 5, 5
	playWith(t, m, func(s scene) {
		rebooted, destroyed, down, at := s.member(0).machine, s.member(1).machine, s.member(2).machine, s.member(3)
		s.addServer(at.region)
		spare := s.machines[len(s.machines)-1]
		s.runFor(time.Second)
		refused := func(why string, named ...quorum.ServerID) {
			_, err := s.forgetAt(at, named...)
			s.require(err != nil && strings.Contains(err.Error(), why), "the command is not refused, though "+why)
		}
		refused(spare.id.String()+" is running", spare.id)
		s.stop(down)
		s.rebootBeside(rebooted, destroyed)
		refused(at.id.String()+" is running", destroyed.id, down.id, at.id)
		refused(down.id.String()+" is down too", destroyed.id)
		s.require(slices.Contains(at.node.Status().Waits()[0].For, destroyed.id), "a refused command has excused the server")
	})
}

// The word of a census holds for the catch-ups that were under way, and not for a later reboot.
func TestForgetIsNotRemembered(t *testing.T) {
	play(t, func(s scene) {
		rebooted, destroyed, at := s.member(0).machine, s.member(1).machine, s.member(2)
		s.rebootBeside(rebooted, destroyed)
		_, err := s.forgetAt(at, destroyed.id)
		s.require(err == nil, "the command fails")
		s.do(at.id, opWrite)
		s.rebootBeside(rebooted)
	})
}

// The rebooted server is not ready while it searches the dead one's address. The command is given there, and the shard serves all the same.
func TestForgetAwaitsNoSearch(t *testing.T) {
	play(t, func(s scene) {
		rebooted, destroyed := s.member(0).machine, s.member(1).machine
		s.slowSearch = time.Hour
		s.rebootBeside(rebooted, destroyed)
		s.require(!rebooted.proc.node.Status().Ready() && rebooted.proc.node.Status().KnowsPeers(), "the server is not waiting for its search")
		_, err := s.forgetAt(rebooted.proc, destroyed.id)
		s.require(err == nil, "the command fails")
		s.runFor(2 * time.Second)
		s.require(rebooted.proc.node.Status().Ready() && rebooted.proc.node.Status().DiskProven(), "the server still waits")
	})
}
