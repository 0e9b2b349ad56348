package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// ask runs a request about an object that the oracle doesn't follow, by default "x".
func (s scene) ask(p *process, req node.Request) (reply *node.Reply) {
	req.Name, req.Timeout = cmp.Or(req.Name, "x"), time.Second
	p.run(func() {
		p.do(req, func(r node.Reply) {
			r.Version.Value = r.Version.Value.Clone()
			reply = &r
		})
	})
	s.stepUntil(func() bool { return reply != nil })
	return reply
}

func text(s string) register.Value { return register.Value{Data: []byte(s)} }

// spoilOn writes "x", and damages its value on the disks of the first few members.
func (s scene) spoilOn(members int) register.Tag {
	tag := s.ask(s.member(0), node.Request{Op: node.Write, Value: text("spoilt")}).Version.Tag
	s.runFor(time.Second)
	for _, m := range s.machines[:members] {
		s.stop(m)
		x := m.disk.others["x"]
		x.damaged = true
		m.disk.others["x"] = x
		s.start(m)
	}
	s.runFor(5 * time.Second)
	return tag
}

func (s scene) putBack(p *process, tag register.Tag) (applied bool) {
	var reply *node.Reply
	p.run(func() { p.node.Operator().PutBack("x", tag, text("saved"), func(r node.Reply) { reply = &r }) })
	s.stepUntil(func() bool { return reply != nil })
	return reply.Status == register.OK && reply.Verdict == update.Applied
}

func (s scene) requireX(want string) {
	for _, p := range s.running() {
		got := s.ask(p, node.Request{Op: node.Read}).Version.Value.Data
		s.require(string(got) == want, fmt.Sprintf("%v reads %q, not %q", p, got, want))
	}
}

func TestAValueIsPutBackWhileClientsKeepTrying(t *testing.T) {
	play(t, func(s scene) {
		tag, trying := s.spoilOn(3), true
		var try func()
		try = func() {
			for _, req := range []node.Request{{Op: node.Read}, {Op: node.Update, Update: &update.Update{Action: update.Add, Delta: 1}}} {
				req.Name, req.Timeout = "x", time.Second
				s.atAnyServer(func(p *process) { p.run(func() { p.do(req, func(node.Reply) {}) }) })
			}
			if trying {
				s.after(20*ms, try)
			}
		}
		try()
		s.runFor(3 * time.Second)
		s.require(s.putBack(s.member(1), tag), "it is not put back")
		trying = false
		s.requireX("saved")
	})
}

func TestNoValueIsPutBackOverOneThatAMemberCanRead(t *testing.T) {
	play(t, func(s scene) {
		s.require(!s.putBack(s.machines[0].proc, s.spoilOn(0)), "it is put back over a sound value")
		tag := s.spoilOn(2)
		s.require(!s.putBack(s.machines[0].proc, tag), "it is put back over a value that could be repaired")
		s.requireX("spoilt")
	})
}

// The write begins before the command, after it, or at any moment within it.
func TestAValueThatIsPutBackOverwritesNoLaterWrite(t *testing.T) {
	outcomes := map[bool]int{}
	for delay := -50 * ms; delay < time.Second; delay += 7 * ms {
		play(t, func(s scene) {
			tag, writer := s.spoilOn(3), s.member(2)
			writer.skew = -time.Minute // so that its tag is as low as can be
			s.after(50*ms+delay, func() {
				writer.run(func() {
					writer.do(node.Request{Op: node.Write, Name: "x", Value: text("later"), Timeout: time.Second}, func(node.Reply) {})
				})
			})
			s.runFor(50 * ms)
			outcomes[s.putBack(s.member(0), tag)]++
			s.runFor(3 * time.Second)
			s.requireX("later")
		})
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("the two never raced: %v", outcomes)
	}
}
