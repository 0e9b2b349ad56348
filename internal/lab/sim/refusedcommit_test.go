package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// homedBank is a space with transactions that survives a region, and has a server to spare outside its home.
type homedBank struct {
	scene
	*place
	home       []*machine
	far, spare *machine
}

func playHomedBank(t *testing.T, copies int, script func(homedBank)) {
	m := withHeartbeats(copies, 3)
	m.Replicas = copies
	m.Spaces = []space.Space{{Name: "bank", Shards: 1, Transactions: true, Home: "a", Far: "b", Survive: space.Region}}
	playWith(t, m, func(s scene) {
		for range copies / 2 {
			s.addServer("a")
		}
		s.runFor(time.Minute)
		s.createSpaces()
		s.runFor(5 * time.Second)
		b := homedBank{scene: s, place: s.places[0]}
		for _, m := range s.machines {
			switch {
			case m.region == "a":
				b.home = append(b.home, m)
			case s.chains[b.shard].installed.Has(m.id):
				b.far = m
			case m.region == "c":
				b.spare = m
			}
		}
		script(b)
	})
}

// proposeTo leaves a transfer in the proposal of just one member. No other learns of it.
func (b homedBank) proposeTo(m *machine) {
	for range 10 { // so that the sequencer has read every account
		b.trade(b.home[0].proc, b.place, transfer)
	}
	b.runFor(100 * ms)
	b.scene.loses = func(k *packet) bool {
		return k.from == b.home[0].proc && (k.to != m.id || !loseVotesTo(m, update.Propose)(k))
	}
	b.tradeAt(b.home[0].proc, b.newTrade(b.place, transfer), time.Second)
	b.runFor(150 * ms)
	b.unjudged = true // the oracle can't count the votes of one member
}

// holdsAfterLoss reports whether the place is held back once these servers have been destroyed, and the others started.
func (b homedBank) holdsAfterLoss(heir *machine, destroyed ...*machine) bool {
	var lost quorum.Set
	for _, m := range destroyed {
		lost.Add(m.id)
		b.remove(m, "is destroyed")
	}
	b.scene.loses = nil
	for _, m := range slices.Clone(b.machines) {
		b.heal(m)
	}
	b.runFor(15 * time.Second)
	b.recover(heir.proc, lost)
	b.runFor(time.Second)
	return heir.proc.node.Status().HoldsPlacesBack()
}

// The lost members may have passed the transfer over, and told its client that it failed.
func TestAFormerFarCopyVouchesForNoProposal(t *testing.T) {
	playHomedBank(t, 3, func(b homedBank) {
		b.stop(b.far)
		b.trade(b.home[0].proc, b.place, transfer)
		b.runFor(30 * time.Second)
		b.proposeTo(b.home[0])
		b.stop(b.home[0])
		b.require(b.holdsAfterLoss(b.home[0], b.home[1], b.spare), "the place serves a commit that may have been refused")
	})
}

// The spare may have taken the far copy's seat, which that would not know.
func TestAFarCopyVouchesForItsProposalIfOnlyTheHomeIsLost(t *testing.T) {
	for _, spareToo := range []bool{false, true} {
		playHomedBank(t, 5, func(b homedBank) {
			b.proposeTo(b.far)
			lost := b.home
			if spareToo {
				lost = append(lost, b.spare)
			}
			if held := b.holdsAfterLoss(b.far, lost...); held != spareToo {
				b.failf("held back is %v, with %d servers lost", held, len(lost))
			}
		})
	}
}

// An older release kept no mark. The far copy asks for the listing that would give it one, and its source doesn't answer yet.
func TestAFarCopyProvesItsPlacesSoonAfterAnUpgrade(t *testing.T) {
	playHomedBank(t, 3, func(b homedBank) {
		b.trade(b.home[0].proc, b.place, transfer)
		b.runFor(time.Minute)
		b.stop(b.far)
		record := &b.far.disk.records[b.shard]
		record.Gapless, record.Awaited = false, false
		until := b.now + time.Second
		b.scene.loses = func(k *packet) bool { return b.now < until && k.to == b.far.id && is[*reconfig.Listing](k) }
		b.start(b.far)
		b.runFor(5 * time.Second)
		b.unjudged = true
		b.require(!b.holdsAfterLoss(b.far, b.home...), "an idle place is held back")
	})
}
