package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func playBank(t *testing.T, m mix, script func(scene, *place)) {
	t.Helper()
	m.Spaces = []space.Space{{Name: "bank", Shards: 1, Transactions: true}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		s.runFor(time.Second)
		script(s, s.places[0])
	})
}

// trade makes a call at a server, which must succeed, and returns how long it took.
func (s scene) trade(at *process, o *place, kind tradeKind) time.Duration {
	c, began := s.newTrade(o, kind), s.now
	s.tradeAt(at, c, 5*time.Second)
	if s.stepUntil(func() bool { return c.open == 0 }); !c.succeeded {
		s.failf("%v fails", c)
	}
	return s.now - began
}

func TestAWarmCommitAndASnapshotTakeOneRoundTrip(t *testing.T) {
	m := plain
	m.Regions = 3
	playBank(t, m, func(s scene, o *place) {
		newContest(s, [3]time.Duration{40, 80, 120})
		s.runFor(5 * time.Second)
		for range 10 { // so that the sequencer is in the middle, and has read every account
			s.trade(s.machines[1].proc, o, transfer)
		}
		for _, idle := range []time.Duration{0, 5 * time.Second} {
			for i, trip := range []time.Duration{40 * ms, 40 * ms, 80 * ms} {
				for _, kind := range []tradeKind{transfer, audit, putItem, readItem} {
					s.runFor(idle + 200*ms)
					if took := s.trade(s.machines[i].proc, o, kind); took > trip+6*ms {
						s.failf("after a rest of %v, a %s in region %d takes %v", idle, tradeNames[kind], i, took)
					}
					s.trade(s.machines[1].proc, o, transfer)
				}
			}
		}
	})
}

func (s scene) destroyAllBut(o *place, survivor *machine) (lost quorum.Set) {
	o.unjudged = true // the oracle can't count the votes of one member
	s.stop(survivor)
	for _, m := range slices.Clone(s.machines) {
		if m != survivor {
			lost.Add(m.id)
			s.replace(m, "is destroyed")
		}
	}
	s.runFor(time.Second)
	s.loses = nil
	s.heal(survivor)
	s.runFor(5 * time.Second)
	return lost
}

// recoverPlace destroys every server but one, and returns the place as it is after a recovery.
func (s scene) recoverPlace(o *place, survivor *machine) placeState {
	lost := s.destroyAllBut(o, survivor)
	s.recover(survivor.proc, lost)
	return s.usePlace(o, survivor)
}

// recoverAndRelease is recoverPlace for a place that must be held back.
func (s scene) recoverAndRelease(o *place, survivor *machine) placeState {
	lost := s.destroyAllBut(o, survivor)
	p := survivor.proc
	s.recover(p, lost)
	holds := p.node.Status().DamagedObjects(2)
	s.require(len(holds) == 1, "the place serves a commit whose client may have been told that it failed")
	p.run(func() { p.node.Operator().ReleasePlace(holds[0].Name, holds[0].Tag, func(node.Reply) {}) })
	s.runFor(time.Second)
	return s.usePlace(o, survivor)
}

func (s scene) usePlace(o *place, survivor *machine) placeState {
	var state placeState
	s.readPlace(survivor.proc, o, node.Request{Name: o.prefix, Timeout: callLimit}, func(r node.Reply) {
		state = placeState{}
		for _, v := range r.Objects() {
			state[v.Name] = v.Version
		}
	})
	s.stepUntil(func() bool { return state != nil })
	s.trade(survivor.proc, o, transfer)
	return state
}

func (s scene) requireLatest(o *place, state placeState) {
	want := maps.Clone(o.stateAfter(len(o.commits)))
	maps.DeleteFunc(want, func(_ string, v register.Version) bool { return v.Value.Deleted })
	s.require(len(o.commits) > 0, "the oracle has no commit to compare with")
	if !maps.EqualFunc(state, want, sameVersion) {
		s.failf("the place is recovered as %v, and not %v", state, want)
	}
}

func loseVotesTo(m *machine, kinds ...update.Kind) func(*packet) bool {
	return func(k *packet) bool {
		carrier, ok := k.Body.(*register.Message)
		if !ok || k.to != m.id {
			return false
		}
		vote, ok := carrier.Payload.(*update.Message)
		return ok && (slices.Contains(kinds, vote.Kind) || vote.Kind == update.Offer && slices.Contains(kinds, update.Propose))
	}
}

// The survivor misses some proposals, and has accepted the last. With five copies it has not learned that that was chosen.
func TestARecoveryFindsWholeTransactionsInTheSurvivorsProposal(t *testing.T) {
	for _, copies := range []int{3, 5} {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			m := plain
			m.Replicas, m.Servers = copies, copies
			playBank(t, m, func(s scene, o *place) {
				sequencer, survivor := s.machines[0].proc, s.machines[1]
				s.trade(sequencer, o, transfer)
				s.loses = loseVotesTo(survivor, update.Propose, update.Accepted)
				for _, kind := range []tradeKind{appendEntry, transfer, swapItems} {
					s.trade(sequencer, o, kind)
					s.runFor(50 * ms)
				}
				s.loses = loseVotesTo(survivor, update.Accepted)
				s.trade(sequencer, o, transfer)
				s.runFor(10 * ms)
				if copies == 3 {
					s.requireLatest(o, s.recoverPlace(o, survivor))
				} else {
					s.requireLatest(o, s.recoverAndRelease(o, survivor))
				}
			})
		})
	}
}

// The survivor can't tell whether the update was chosen, or passed over and refused.
func TestARecoveryHoldsBackAnUndecidedUpdateOfANameWithNoTag(t *testing.T) {
	m := plain
	m.Replicas, m.Servers = 5, 5
	playBank(t, m, func(s scene, o *place) {
		const name = "mass/0"
		status := func(p *process) register.Status {
			var reply node.Reply
			req := node.Request{Op: node.Update, Name: name, Update: &update.Update{Action: update.Add}, Timeout: 2 * time.Second}
			p.run(func() { p.node.DoInShard(o.shard, req, func(r node.Reply) { reply = r }) })
			s.runFor(3 * time.Second)
			return reply.Status
		}
		survivor, proposed := s.machines[1], false
		s.loses = func(k *packet) bool { // it hears nothing after the proposal
			lost := proposed && k.to == survivor.id
			proposed = proposed || loseVotesTo(survivor, update.Propose)(k)
			return lost
		}
		s.require(status(s.machines[0].proc) == register.OK, "the update failed")
		lost := s.destroyAllBut(o, survivor)
		p := survivor.proc
		s.recover(p, lost)
		holds := p.node.Status().DamagedObjects(2)
		s.require(len(holds) == 1 && status(p) != register.OK, "the name serves an update whose client may have been told that it failed")
		p.run(func() { p.node.Operator().ReleasePlace(holds[0].Name, holds[0].Tag, func(node.Reply) {}) })
		s.runFor(time.Second)
		s.require(status(p) == register.OK, "the name is held after its release")
	})
}

// A place leaves no record behind, and a follower that has waited through that needs no new snapshot.
func TestAnIdlePlaceRetiresAndIsFollowedOn(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		s.trade(s.machines[0].proc, o, transfer)
		follower := s.machines[1].proc
		ask := func(req node.Request) (reply node.Reply) {
			req.Name, req.Prefix, req.Timeout = o.prefix, o.prefix, 5*time.Second
			follower.run(func() { follower.node.DoInShard(o.shard, req, func(r node.Reply) { reply = r }) })
			s.stepUntil(func() bool { return reply.ID != 0 })
			return reply
		}
		cursor := ask(node.Request{Op: node.SnapshotPage}).Cursor
		follow := func() {
			r := ask(node.Request{Op: node.Replay, Cursor: cursor})
			if r.Status != register.OK || r.Reset {
				s.failf("the follower must start over")
			}
			s.checkReplay(o, o.prefix, len(o.commits), cursor, r)
			cursor = r.Cursor
		}
		s.await(settleLimit, func() string {
			if follow(); !follower.disk.others[update.PlaceProposals+o.prefix].Tag.IsZero() {
				return "the proposal is still on record"
			}
			return ""
		})
		follow()
		s.trade(s.machines[2].proc, o, transfer)
		follow()
	})
}

// A member reads the accounts while it prepares, and hears nothing of the transfers that then leave the proposal.
func TestANewSequencerReadsAgainAfterAProposalThatItHadNotSeen(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		sequencer, rival := s.machines[0].proc, s.machines[2].proc
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*register.Message)
			return ok && m.Kind == register.Carrier && (k.to == rival.id || k.from == rival)
		}
		s.trade(sequencer, o, transfer)
		late := s.newTrade(o, transfer)
		s.tradeAt(rival, late, callLimit)
		s.runFor(100 * ms)
		s.trade(sequencer, o, transfer)
		s.runFor(2 * time.Second)
		s.loses = nil
		s.awaitDone(callLimit, late, func() bool { return late.succeeded })
	})
}

// The others accept each proposal, but never learn that it is chosen, and nothing repairs their copies.
func TestCommitsThatOnlyTheirSequencerStoredOutliveIt(t *testing.T) {
	m := plain
	m.Replicas, m.Servers = 5, 5
	playBank(t, m, func(s scene, o *place) {
		sequencer := s.machines[0].proc
		s.trade(sequencer, o, appendEntry)
		s.loses = func(k *packet) bool {
			_, repairs := k.Body.(reconfig.Message)
			return repairs || k.to != sequencer.id && loseVotesTo(s.listener(k.to).machine, update.Accepted)(k)
		}
		s.trade(sequencer, o, transfer)
		for range 3 {
			s.trade(sequencer, o, appendEntry)
			s.runFor(700 * ms)
		}
		s.trade(sequencer, o, appendEntry)
		s.loses = func(k *packet) bool { return k.from == sequencer || k.to == sequencer.id }
		s.trade(s.machines[1].proc, o, auditWhole)
	})
}

// Some entry of a busy log that is trimmed by age is always overdue.
func TestASnapshotEndsWhileObjectsKeepExpiring(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		for i := range 400 {
			c := s.newTrade(o, appendEntry)
			c.steps[0].TTL, c.steps[0].Keep = time.Second+time.Duration(i)*5*ms, 1000
			c.req.Update = update.NewTransaction(c.steps)
			c.req.Value = c.req.Update.Value
			s.tradeAt(s.machines[0].proc, c, callLimit)
		}
		s.runFor(1100 * ms)
		c := s.newTrade(o, auditWhole)
		c.req.Name = o.prefix
		s.tradeAt(s.machines[1].proc, c, callLimit)
		if s.runFor(200 * ms); !c.succeeded {
			s.failf("%v has not ended", c)
		}
	})
}

// The put reaches its sequencer after its range of tags has ended, as when it wakes an idle place.
func TestALatePutMayHaveTheLargestValue(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		at, c := s.machines[0].proc, s.newTrade(o, putItem)
		large := make([]byte, 1<<20)
		c.steps[0].Value, c.steps[0].TTL = register.Value{Data: large, Sum: api.Checksum(large)}, 0
		born := s.clientTime(at)
		c.req.Value, c.req.Attempt = c.steps[0].Value, register.Attempt{ID: tags.WriteID{Boot: 1, Seq: 1}, Born: born, Until: born + 1}
		s.runFor(10 * ms)
		s.tradeAt(at, c, callLimit)
		if s.stepUntil(func() bool { return c.open == 0 }); !c.succeeded {
			s.failf("%v fails", c)
		}
	})
}

// The snapshot's probe is answered before a transfer, and its reads after that. Its member hears of no proposal meanwhile.
func TestASnapshotWaitsForTheCommitsOfWhatItHasRead(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		reader := s.machines[2].proc
		s.moveGold(o, 0, 1)
		s.runFor(100 * ms)
		losing := func(kind register.Kind) func(*packet) bool {
			return func(k *packet) bool {
				m, ok := k.Body.(*register.Message)
				return ok && m.Kind == kind && (k.to == reader.id || k.from == reader)
			}
		}
		s.loses = losing(register.Query)
		c := s.newTrade(o, audit)
		c.names, c.req = o.accounts, node.SnapshotOf(o.accounts)
		s.tradeAt(reader, c, callLimit)
		s.runFor(11 * ms)

		s.loses = func(k *packet) bool { return losing(register.Query)(k) || losing(register.Carrier)(k) }
		s.moveGold(o, 1, 2)
		s.require(!c.succeeded, "the snapshot has ended before the transfer")
		s.loses = losing(register.Carrier)
		s.after(time.Second, func() { s.loses = nil })
		s.awaitDone(callLimit, c, func() bool { return c.succeeded })
	})
}
