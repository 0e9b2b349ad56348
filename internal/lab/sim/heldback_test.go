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
	bankLosses    = flag.Uint64("bank-losses", 100, "how many seeds TestNoRecoveryServesPartOfATransaction runs")
	firstBankLoss = flag.Uint64("first-bank-loss", FirstBankSeed, "the first of them")
)

// A majority of the bank's shard is destroyed at the height of a storm.
func TestNoRecoveryServesPartOfATransaction(t *testing.T) {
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
	torn := func(id quorum.ServerID) bool { return !w.places[0].isWhole(w.stateOn(w.places[0], id)) }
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
	w.recoverFromLoss(false)
}

// stateOn is what a place would be if these servers were its heirs.
func (w *world) stateOn(o *place, heirs ...quorum.ServerID) placeState {
	state, proposal := placeState{}, register.Tag{}
	take := func(name string, v register.Version) {
		if w.placeOf(name) == o && state[name].Tag.Less(v.Tag) {
			state[name] = v
		}
	}
	for _, id := range heirs {
		for name, v := range w.disks[id].others {
			take(name, v.Version)
		}
		proposal = proposal.Max(w.disks[id].others[update.PlaceProposals+o.prefix].Tag)
	}
	for _, v := range slices.Concat(o.proposed[proposal].commits...) {
		take(v.Name, v.Version)
	}
	return state
}

// isWhole reports whether a state is that after some transaction. A recovery may choose a proposal that no quorum had.
func (o *place) isWhole(state placeState) bool {
	same := func(other placeState) bool { return maps.EqualFunc(state.live(), other.live(), sameVersion) }
	for _, t := range o.proposed {
		after := maps.Clone(o.stateAfter(o.upTo(t.base)))
		for _, v := range slices.Concat(t.commits...) {
			after[v.Name] = v.Version
		}
		if same(after) {
			return true
		}
	}
	return o.was(0, same)
}

func (s placeState) live() placeState {
	s = maps.Clone(s)
	maps.DeleteFunc(s, func(_ string, v register.Version) bool { return v.Value.Deleted })
	return s
}

// checkRecoveredPlaces requires that the heirs' disks make a whole state of each place that has been restarted.
func (w *world) checkRecoveredPlaces(p *process, lost quorum.Set, done node.Recovered, acceptPartial bool) {
	for _, o := range w.places {
		heirs := slices.DeleteFunc(slices.Clone(p.node.View(o.shard).Members()), lost.Has)
		whole := o.isWhole(w.stateOn(o, heirs...))
		named := len(done.Unproven) > 0 && slices.Contains(done.Unproven[0].Places, o.prefix)
		switch restarted := slices.Contains(done.Shards, o.shard); {
		case restarted && !whole && !(named && acceptPartial):
			w.failf("%q is recovered as %v, which has part of a transaction", o.prefix, w.stateOn(o, heirs...))
		case restarted:
			w.mark("a whole place is served")
		case named && whole:
			w.mark("a whole place is held back")
		case named:
			w.mark("a torn place is held back")
		}
	}
}

func losePullsOf(m *machine) func(*packet) bool {
	return func(k *packet) bool { return k.to == m.id && is[*reconfig.Values](k) }
}

// recoverBank must be a scene's last step, since the oracle knows nothing of the forced views.
func (s scene) recoverBank(acceptPartial bool) (restarted, named bool) {
	chains := s.chains
	_, _, done := s.recoverFromLoss(acceptPartial)
	s.chains = chains
	return slices.Contains(done.Shards, 1), len(done.Unproven) == 1 && slices.Equal(done.Unproven[0].Places, []string{s.places[0].prefix})
}

func TestATornPlaceIsHeldBackUnlessPartsAreAccepted(t *testing.T) {
	for _, accept := range []bool{false, true} {
		playBank(t, plain, func(s scene, o *place) {
			survivor := s.machines[1]
			s.missATransfer(o, survivor, losePullsOf(survivor))
			s.destroyAllBut(o, survivor)
			had := s.stateOn(o, survivor.id)
			restarted, named := s.recoverBank(accept)
			s.require(o.balance(had) != 0, "the survivor is not torn")
			s.require(named && restarted == accept, "the place is not named, or its shard is wrongly restarted or held back")
			s.require(maps.EqualFunc(had, s.stateOn(o, survivor.id), sameVersion), "the copy has changed")
		})
	}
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
			restarted, _ := s.recoverBank(false)
			s.require(restarted == compares, "the shard is wrongly restarted or held back")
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
			restarted, named := s.recoverBank(false)
			s.require(named == torn && restarted != torn, "the shard is wrongly restarted or held back")
		})
	}
}

// A server that was given up was only paused, and had one version of a lost transaction on its way.
func TestAnOverruledCopyStoresNothingInARecoveredPlace(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		lost, survivor := s.machines[0].id, s.machines[1]
		s.stop(survivor)
		s.moveGold(o, 0, 1)
		name := o.prefix + "late"
		part := o.latest(o.accounts[0])
		s.recoverPlace(o, survivor)
		late := s.envelopeFor(o)
		late.Epoch = 2
		late.Body = &register.Message{Kind: register.Store, Name: name, Tag: part.Tag, Value: part.Value, ConfigRange: quorum.ConfigRange{From: 1, To: 2}}
		survivor.proc.run(func() { survivor.proc.node.Receive(lost, late) })
		s.runFor(time.Second)
		s.require(survivor.disk.others[name].Tag.IsZero(), "the version is stored")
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
		restarted, _ := s.recoverBank(false)
		s.require(restarted, "the shard is held back")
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
		s.loses = loseVotesTo(far, update.Propose)
		c := s.newTrade(o, transfer)
		s.tradeAt(home[0].proc, c, callLimit)
		s.runFor(50 * ms)
		name := c.steps[0].Name
		part, to := o.latest(name), far.proc
		e := s.envelopeFor(o)
		e.Epoch = to.node.View(o.shard).Epoch()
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

// One member's disk has gone back, and another is torn. They would be a majority, were the first excused from waiting for the third.
func TestAnOldDiskIsHeldBackBesideATornCopy(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		lost, torn, old := s.machines[0], s.machines[1], s.machines[2]
		before := maps.Clone(old.disk.others)
		s.missATransfer(o, torn, losePullsOf(torn))
		s.stop(old)
		old.disk.others = before
		s.rebootBeside(old, lost)
		s.hearEveryone(torn.proc)
		_, err := torn.proc.node.SpareAllBut([]string{"bank"})
		s.awaitSalvage(torn.proc, quorum.Set{lost.id})
		done, _ := torn.proc.node.RecoverWith(quorum.Set{lost.id}, false)
		s.runFor(10 * time.Second)
		s.require(err == nil && len(done.Unproven) == 1 && len(done.Shards) == 0, "the shard is not held back")
		s.require(torn.proc.node.MayBeHeldBack(space.Qualify("bank", o.prefix)), "the shard has a quorum")
	})
}
