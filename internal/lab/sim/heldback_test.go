package sim

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

var (
	bankLosses    = flag.Uint64("bank-losses", 40, "how many seeds TestNoRecoveryServesPartOfATransaction runs")
	firstBankLoss = flag.Uint64("first-bank-loss", FirstBankSeed, "the first of them")
)

// A majority of the bank's shard is destroyed at the height of a storm.
func TestNoRecoveryServesPartOfATransaction(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for seed := *firstBankLoss; seed < *firstBankLoss+*bankLosses; seed++ {
		w := newWorld(seed, nil)
		if *bankLosses == 1 {
			w = newWorld(seed, t.Output())
		}
		w.marks = marks
		if err := w.try(w.loseTheBank); err != nil {
			t.Errorf("seed %d: %.400v", seed, err)
		}
	}
	for _, mark := range []string{"a whole place is served", "a torn place is held back", "a whole place is held back"} {
		t.Log(mark, marks[mark])
	}
	if marks["a whole place is served"] <= marks["a whole place is held back"] {
		t.Error("few places are proved whole")
	}
}

func (w *world) loseTheBank() {
	w.mix = drawMix(w.dice)
	w.drawBank()
	w.expiring = 0 // or the place would change after its recovery
	w.mix.Shards, w.mix.Objects, w.mix.Servers, w.mix.RivalInits, w.mix.SplitInits = 1, 1, w.mix.Replicas+3, false, false
	w.openWithSoundDisks()
	w.storm()
	members := slices.Clone(w.chains[1].installed.Members)
	w.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	torn := func(id quorum.ServerID) bool { return !w.places[0].isWhole(w.stateOn(w.places[0], id), w.latestTime) }
	if i := slices.IndexFunc(members, torn); i >= 0 {
		members[0], members[i] = members[i], members[0]
	}
	for _, m := range w.machines {
		if slices.Contains(members[(len(members)-1)/2:], m.id) {
			w.remove(m, "is destroyed")
		}
	}
	for _, m := range w.machines {
		if w.chance(300) {
			w.stop(m)
		}
		if w.heal(m); w.chance(150) {
			w.drain(m)
		}
	}
	w.runFor(15 * time.Second)
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.clusterConfig.ID != 0 }) {
		p, _, shards := w.recoverFromLoss()
		w.checkRecoveredPlaces(p, shards)
	}
}

func (w *world) checkRecoveredPlaces(p *process, restarted []quorum.Shard) (anyHeld bool) {
	for _, o := range w.places {
		if slices.Contains(restarted, o.shard) && w.checkRecoveredPlace(o, p.node.Status().View(o.shard).Members()) {
			anyHeld = true
		}
	}
	return anyHeld
}

// recoverBank reports whether a place is held back. It must be a scene's last step, since the oracle knows nothing of the forced views.
func (s scene) recoverBank() bool {
	chains := s.chains
	p, _, shards := s.recoverFromLoss()
	s.chains = chains
	s.require(slices.Contains(shards, 1), "the bank's shard is not restarted")
	return s.checkRecoveredPlaces(p, shards)
}

func (s scene) missATransfer(o *place, survivor *machine, thenLoses func(*packet) bool) {
	s.loses = func(k *packet) bool { return k.to == survivor.id }
	s.moveGold(o, 0, 1)
	s.runFor(1500 * ms)
	s.loses = thenLoses
	s.moveGold(o, 1, 2)
	s.runFor(20 * ms)
}

func (s scene) moveGold(o *place, from, to int) {
	c := s.newTrade(o, transfer)
	c.steps = []update.Step{
		{Name: o.accounts[from], Update: update.Update{Action: update.Add, Delta: -10}},
		{Name: o.accounts[to], Update: update.Update{Action: update.Add, Delta: 10}},
	}
	c.req.Update = update.NewTransaction(c.steps)
	c.req.Value = c.req.Update.Value
	s.tradeAt(s.machines[0].proc, c, callLimit)
	s.awaitDone(callLimit, c, func() bool { return c.succeeded })
}

// The survivor misses a transfer, and stores a later transaction. It then fetches the first at once.
func TestARecoveryFromACopyThatIsCatchingUpTearsNothing(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		survivor := s.machines[1]
		s.missATransfer(o, survivor, nil)
		if total := o.balance(s.recoverPlace(o, survivor)); total != 0 {
			s.failf("the accounts add up to %d", total)
		}
	})
}

func TestATornPlaceIsHeldBackUntilItIsReleased(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		survivor := s.machines[1]
		s.missATransfer(o, survivor, losePullsOf(survivor))
		lost := s.destroyAllBut(o, survivor)
		had := s.stateOn(o, survivor.id)
		s.require(o.balance(had) != 0, "the survivor is not torn")
		s.hearEveryone(survivor.proc)
		s.awaitSalvage(survivor.proc, lost)
		s.require(len(survivor.proc.node.Status().DamagedObjects(2)) == 1, "an heir that has yet to hear of the forced view doesn't name the place")
		s.recover(survivor.proc, lost)
		s.runFor(time.Minute)
		s.swapOut(survivor)
		requireServes := func(serves bool) {
			for _, p := range s.running() {
				r := s.ask(p, node.Request{Op: node.Read, Name: space.Qualify("bank", o.accounts[2])})
				s.require((r.Status == register.OK) == serves, "the place is wrongly served or held back")
				s.require(!serves || sameVersion(r.Version, had[o.accounts[2]]), "the place has changed")
			}
		}
		requireServes(false)
		p := s.listener(s.chains[o.shard].installed.Members[0])
		holds := p.node.Status().DamagedObjects(2)
		s.require(len(holds) == 1, "the place is not named")
		p.run(func() { p.node.Operator().ReleasePlace(holds[0].Name, holds[0].Tag, func(node.Reply) {}) })
		s.runFor(time.Second)
		requireServes(true)
	})
}

func losePullsOf(m *machine) func(*packet) bool {
	return func(k *packet) bool { return k.to == m.id && is[*reconfig.Values](k) }
}

func TestASurvivorThatHasBeenDownSinceItWasInStepIsServed(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		survivor := s.machines[1]
		s.moveGold(o, 0, 1)
		s.stop(survivor)
		s.moveGold(o, 1, 2)
		s.runFor(30 * time.Second)
		s.require(maps.EqualFunc(s.recoverPlace(o, survivor), o.stateAfter(1), sameVersion), "the place is not as the survivor left it")
	})
}

// An earlier release kept no mark. Its copies get one when they first meet a majority.
func TestADiskWithoutTheMarkProvesNothingUntilItHasCompared(t *testing.T) {
	for _, compares := range []bool{false, true} {
		playBank(t, plain, func(s scene, o *place) {
			survivor := s.machines[1]
			s.moveGold(o, 0, 1)
			s.runFor(3 * time.Second)
			s.stop(survivor)
			if survivor.disk.records[o.shard].Gapless = false; compares {
				s.start(survivor)
				s.runFor(3 * time.Second)
			}
			s.destroyAllBut(o, survivor)
			s.require(s.recoverBank() != compares, "the place is wrongly served or held back")
		})
	}
}

func TestASurvivorThatDrainsHandsOnItsMark(t *testing.T) {
	for _, torn := range []bool{false, true} {
		playBank(t, plain, func(s scene, o *place) {
			survivor := s.machines[1]
			if s.missATransfer(o, survivor, losePullsOf(survivor)); !torn {
				s.loses = nil
				s.runFor(time.Minute)
			}
			s.destroyAllBut(o, survivor)
			s.drain(survivor)
			s.runFor(30 * time.Second)
			s.remove(survivor, "runs out of notice")
			s.require(s.recoverBank() == torn, "the place is wrongly served or held back")
		})
	}
}

// The orphan sleeps through a place's whole life, down to the collection of its proposal. Then it must be the far copy.
func TestASiftedOrphanLosesItsMarkWithACollection(t *testing.T) {
	m := farMix(space.Region, 3)
	m.Spaces[0].Name, m.Spaces[0].Transactions = "bank", true
	playFar(t, m, func(s farScene) {
		o := s.places[0]
		transferAndCollect := func(from, to int) {
			s.moveGold(o, from, to)
			home, _ := s.members()
			s.awaitDone(time.Hour, "the collection", func() bool {
				return home[0].disk.records[1].Horizon.Collected > o.latest(o.accounts[to]).Tag.Time
			})
			s.runFor(5 * time.Second)
		}
		transferAndCollect(1, 2)
		keeper := s.handOnFarCopy()
		s.require(keeper.disk.records[1].Gapless, "the orphan has no mark")
		s.stop(keeper)
		s.runFor(time.Minute)
		transferAndCollect(0, 1)
		for _, p := range s.running() {
			if p.region != "a" {
				s.remove(p.machine, "dies")
			}
		}
		s.start(keeper)
		s.awaitDone(handoverLimit, "the orphan's seat", func() bool { return s.chains[1].installed.Has(keeper.id) })
		s.require(s.marks[string(reconfig.Sifted)] > 0, "the orphan was not sifted")
	})
}

// playFarBank has three copies, of which far is outside the home.
func playFarBank(t *testing.T, script func(s scene, o *place, far *machine, home []*machine)) {
	m := plain
	m.Regions, m.Servers = 2, 3
	m.Spaces = []space.Space{{Name: "bank", Shards: 1, Transactions: true, Home: "a", Survive: space.Region}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		s.runFor(5 * time.Second)
		var far *machine
		var home []*machine
		for _, id := range s.chains[1].installed.Members {
			if m := s.listener(id).machine; m.region == "a" {
				home = append(home, m)
			} else {
				far = m
			}
		}
		script(s, s.places[0], far, home)
		s.destroy(home[0].id, home[1].id)
		s.loses = nil
		s.runFor(15 * time.Second)
		s.require(!s.recoverBank(), "the place is held back")
	})
}

// It can't tell from its own disk that the new sequencer's proposal follows on from its own.
func TestAFarCopyIsServedThoughItHasJustRestarted(t *testing.T) {
	playFarBank(t, func(s scene, o *place, far *machine, home []*machine) {
		s.trade(home[0].proc, o, transfer)
		s.runFor(50 * ms)
		s.loses = func(k *packet) bool { return k.to == far.id && is[*reconfig.Listing](k) }
		s.stop(far)
		s.runFor(2 * time.Second)
		s.stop(home[0])
		s.start(far)
		s.start(home[0])
		s.runFor(3 * time.Second)
		s.trade(home[1].proc, o, transfer)
	})
}

func TestAFarCopyIsServedThoughAReadBringsItPartOfACommit(t *testing.T) {
	playFarBank(t, func(s scene, o *place, far *machine, home []*machine) {
		s.trade(home[0].proc, o, transfer)
		e := s.envelopeFor(o) // its snapshot would bring the far copy the proposal
		s.loses = loseVotesTo(far, update.Propose)
		c := s.newTrade(o, transfer)
		s.tradeAt(home[0].proc, c, callLimit)
		s.runFor(50 * ms)
		name := c.steps[0].Name
		part, to := o.latest(name), far.proc
		e.Epoch = to.node.Status().View(o.shard).Epoch()
		e.Body = &register.Message{Kind: register.Store, Name: name, Tag: part.Tag, Value: part.Value, ConfigRange: quorum.ConfigRange{From: 1, To: uint64(e.Epoch)}}
		to.run(func() { to.node.Receive(home[0].id, e) })
		s.stepUntil(func() bool { return far.disk.others[name].Tag == part.Tag })
	})
}

// envelopeFor is addressed to a place's shard, as the messages of a snapshot are.
func (s scene) envelopeFor(o *place) (e node.Envelope) {
	loses := s.loses
	s.loses = func(k *packet) bool {
		if k.Shard == o.shard {
			e = node.Envelope{Shard: k.Shard, Space: k.Space}
		}
		return loses != nil && loses(k)
	}
	s.trade(s.machines[len(s.machines)-1].proc, o, audit)
	s.loses = loses
	s.require(e.Shard == o.shard, "no message was sent")
	return e
}

// The far copy's disk is from a release that kept no mark.
func TestAPlaceWithAHomeIsReleased(t *testing.T) {
	for _, survive := range []space.Survive{space.Zone, space.Region} {
		m := withHeartbeats(3, 2)
		m.Spaces = []space.Space{{Name: "bank", Shards: 1, Transactions: true, Home: "a", Survive: survive}}
		playWith(t, m, func(s scene) {
			s.createSpaces()
			s.runFor(5 * time.Second)
			o, far := s.places[0], s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.region != "a" })]
			s.moveGold(o, 0, 1)
			s.runFor(3 * time.Second)
			far.disk.records[o.shard].Gapless = false
			lost := s.destroyAllBut(o, far)
			s.recover(far.proc, lost)
			s.runFor(time.Minute)
			p := s.listener(s.chains[o.shard].installed.Members[0])
			holds := p.node.Status().DamagedObjects(2)
			s.require(len(holds) == 1, "the place is not held back")
			for _, want := range []update.Verdict{update.Applied, update.ConditionFailed} {
				var reply *node.Reply
				p.run(func() { p.node.Operator().ReleasePlace(holds[0].Name, holds[0].Tag, func(r node.Reply) { reply = &r }) })
				s.stepUntil(func() bool { return reply != nil })
				s.require(reply.Status == register.OK && reply.Verdict == want, "the release has the wrong outcome")
			}
			s.runFor(time.Minute)
			s.require(s.ask(p, node.Request{Op: node.Read, Name: space.Qualify("bank", o.accounts[0])}).Status == register.OK, "the place doesn't serve")
		})
	}
}
