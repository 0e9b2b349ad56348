package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func TestAValueThatWasReadOutlivesItsHome(t *testing.T) {
	newHomeLayout("aaabbc", space.Region).compare(t, t, func(s homeTrial) {
		home, far := s.members()
		s.spaces.spaceOf["x"] = "plaza"
		s.require(s.ask(home[0], node.Request{Op: node.Write, Value: counterValue(1)}).Status == register.OK, "the first write fails")
		if s.triggered {
			s.cutOff("a", time.Hour)
		}
		s.ask(home[0], node.Request{Op: node.Write, Value: counterValue(2)})
		before := s.ask(home[0], node.Request{Op: node.Read})
		s.destroyRegionOf(1)
		s.runFor(time.Minute)
		s.requireRecovered("a")
		s.runFor(10 * time.Second)
		after := s.ask(far, node.Request{Op: node.Read})
		s.require(after.Status == register.OK && !after.Version.Tag.IsZero(), "the object is not recovered")
		s.expect(before.Status != register.OK || !after.Version.Tag.Less(before.Version.Tag), "a read returns an older version than an earlier read did")
	})
}

// roomScene has a place in a space that survives a region. The oracle doesn't follow its objects.
type roomScene struct{ farScene }

const room = "{room}/"

// playInRoom plays the script with three copies and with five, with transactions and without.
func playInRoom(t *testing.T, script func(roomScene)) {
	for _, copies := range []int{3, 5} {
		for _, transactions := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d copies, transactions %t", copies, transactions), func(t *testing.T) {
				m := farMix(space.Region, copies)
				m.Spaces[0].Transactions, m.Limits.Place.ProposalBytes = transactions, 1000
				playFar(t, m, func(s farScene) { script(roomScene{s}) })
			})
		}
	}
}

func (s roomScene) inRoom(p *process, req node.Request) *node.Reply {
	s.spaces.spaceOf[req.Name] = "plaza"
	return s.ask(p, req)
}

// startInRoom doesn't wait for the answer.
func (s roomScene) startInRoom(p *process, req node.Request) {
	s.spaces.spaceOf[req.Name], req.Timeout = "plaza", 10*time.Second
	p.run(func() { p.do(req, func(node.Reply) {}) })
}

func (s roomScene) put(p *process, name string, ttl time.Duration) {
	req := node.Request{Op: node.Update, Name: room + name, Update: &update.Update{Action: update.Put, Value: counterValue(1), TTL: ttl}}
	s.require(s.inRoom(p, req).Status == register.OK, "a put fails")
}

// requireShown requires every way of reading an object to succeed at a server, or every way to fail.
func (s roomScene) requireShown(p *process, name string, shown bool) {
	name = room + name
	reads := []node.Request{{Op: node.Read, Name: name}, {Op: node.Scan, Name: name, Limit: 10}}
	if s.mix.Spaces[0].Transactions {
		reads = append(reads, node.SnapshotOf([]string{name}), node.Request{Op: node.SnapshotPage, Name: name, Prefix: name})
	}
	for _, req := range reads {
		if status := s.inRoom(p, req).Status; (status == register.OK) != shown {
			s.failf("at %v, operation %d on %s ends as %s", p, req.Op, name, statusNames[status])
		}
	}
}

// The large write that comes as the cut begins fills the place's proposal, and the next waits for room.
func TestACutOffHomeShowsWhatTheFarCopyHasAndItsExpiry(t *testing.T) {
	playInRoom(t, func(s roomScene) {
		home, _ := s.members()
		s.put(home[0], "door", 0)
		s.put(home[0], "chair", 0)
		s.put(home[0], "visitor", 15*time.Second)
		s.runFor(200 * ms)
		s.cutOff("a", time.Hour)
		s.startInRoom(home[0], node.Request{Op: node.Write, Name: room + "chair", Value: register.Value{Deleted: true}})
		s.startInRoom(home[0], node.Request{Op: node.Write, Name: room + "mesh", Value: paddedTo(900, counterValue(1))})
		s.startInRoom(home[0], node.Request{Op: node.Write, Name: room + "wall", Value: paddedTo(900, counterValue(1))})
		s.runFor(20 * time.Second)
		for _, m := range s.where("a") {
			s.requireShown(m.proc, "door", true)
			s.requireShown(m.proc, "visitor", true)
			s.require(s.inRoom(m.proc, node.Request{Op: node.Read, Name: room + "visitor"}).Version.Value.Deleted, "the visitor has not expired")
			s.requireShown(m.proc, "chair", false)
			s.requireShown(m.proc, "mesh", false)
		}
		var index *node.Reply
		home[0].run(func() { home[0].node.Index(1, room+"chair", "", nil, time.Second, func(r node.Reply) { index = &r }) })
		s.stepUntil(func() bool { return index != nil })
		s.require(slices.Equal(index.Agreed, []bool{false}), "a watch would take the delete without a read")
	})
}

func TestExpiriesThatTheFarCopyLacksFillNoProposal(t *testing.T) {
	playInRoom(t, func(s roomScene) {
		home, _ := s.members()
		for i := range 50 {
			s.put(home[0], fmt.Sprint("visitor", i), 5*time.Second)
		}
		s.runFor(2 * time.Second)
		s.cutOff("a", time.Hour)
		s.runFor(8 * time.Second)
		s.requireShown(home[1], "", true)
		_, commits := update.ProposedCommits(home[0].disk.others[update.PlaceProposals+space.PlaceOf(room)].Version)
		s.require(len(commits) == 0, "the proposal keeps the expiries")
	})
}

func TestRestartedMembersLearnWhatTheFarCopyHas(t *testing.T) {
	playInRoom(t, func(s roomScene) {
		home, far := s.members()
		s.put(home[0], "door", 0)
		s.runFor(2 * time.Second)
		s.loses = func(k *packet) bool { return k.to == far.id && (is[*register.Message](k) || carriesValues(k.Envelope)) }
		s.startInRoom(home[0], node.Request{Op: node.Write, Name: room + "mesh", Value: counterValue(1)})
		s.runFor(100 * ms)
		for _, p := range home {
			s.stop(p.machine)
			s.start(p.machine)
		}
		s.runFor(10 * time.Second)
		s.require(s.chains[1].installed.Has(far.id), "the far copy has lost its seat")
		s.cutOff("a", time.Hour)
		s.requireShown(home[0].machine.proc, "door", true)
		s.requireShown(home[0].machine.proc, "mesh", false)
	})
}

func TestACutOffHomePassesOnWhatTheFarCopyHas(t *testing.T) {
	playInRoom(t, func(s roomScene) {
		home, _ := s.members()
		s.put(home[0], "door", 0)
		s.put(home[0], "visitor", 5*time.Second)
		s.runFor(2 * time.Second)
		s.cutOff("a", time.Hour)
		s.startInRoom(home[0], node.Request{Op: node.Write, Name: room + "mesh", Value: counterValue(1)})
		s.runFor(5 * time.Second)
		s.drain(home[0].machine)
		s.awaitDone(2*time.Minute, "the handover", func() bool { return !s.chains[1].installed.Has(home[0].id) })
		s.runFor(5 * time.Second)
		for _, p := range home[1:] {
			s.stop(p.machine)
			s.start(p.machine)
			s.runFor(10 * time.Second)
		}
		for _, m := range s.where("a") {
			s.requireShown(m.proc, "door", true)
			s.requireShown(m.proc, "visitor", true)
			s.requireShown(m.proc, "mesh", false)
		}
	})
}

func TestReadsThatWaitForTheFarCopyCrowdNoOthersOut(t *testing.T) {
	playInRoom(t, func(s roomScene) {
		home, _ := s.members()
		s.put(home[0], "door", 0)
		s.runFor(200 * ms)
		s.cutOff("a", time.Hour)
		s.startInRoom(home[0], node.Request{Op: node.Write, Name: room + "mesh", Value: counterValue(1)})
		s.runFor(100 * ms)
		for range 600 {
			s.startInRoom(home[0], node.Request{Op: node.Read, Name: room + "mesh"})
		}
		s.runFor(3 * time.Second)
		s.requireShown(home[0], "door", true)
	})
}

func TestADeadFarCopyFailsNoRead(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		s.remove(far.machine, "dies")
		s.call(home[0], opWrite, s.object, 100*ms, nil)
		s.runFor(atHome)
		reads := []*call{s.call(home[0], opRead, s.object, 3*time.Second, nil), s.call(home[1], opRead, s.object, 3*time.Second, nil)}
		s.runFor(3 * time.Second)
		s.require(!slices.ContainsFunc(reads, func(c *call) bool { return !c.ended || c.status != register.OK }), "a read has failed")
	})
}
