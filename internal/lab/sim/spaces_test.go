package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// playSpace is a scene with one space of one shard, which has yet to be made.
func playSpace(t *testing.T, servers int, script func(scene)) {
	t.Helper()
	m := withServers(servers)
	m.Spaces = []space.Space{{Name: "city", Shards: 1}}
	playWith(t, m, script)
}

// keepUnaware lets a server pledge, and loses all other news of the catalogue on the way to it.
func (s scene) keepUnaware(id quorum.ServerID) {
	s.loses = func(k *packet) bool {
		news, ok := k.Body.(*node.CatalogueNews)
		return ok && k.to == id && !news.Pledge
	}
}

func (s scene) createSpaceAt(id quorum.ServerID) {
	made := false
	s.createSpace(s.listener(id), 0, callLimit, func(err error) { made = err == nil })
	s.awaitDone(callLimit, "the making of the space", func() bool { return made })
}

func TestSpaceIsFoundByAServerThatHasNotHeardOfIt(t *testing.T) {
	playSpace(t, 3, func(s scene) {
		s.keepUnaware(3)
		s.createSpaceAt(1)
		s.require(s.listener(3).node.Status().Shards() == 1, "it has heard")
		s.doTo(s.objects[1], 3, opWrite)
	})
}

func TestSpaceIsNotCalledUnknownWithoutTheCatalogue(t *testing.T) {
	playSpace(t, 3, func(s scene) {
		s.keepUnaware(3)
		s.createSpaceAt(1)
		s.loses = func(k *packet) bool { return k.to == 3 }
		c := s.call(s.listener(3), opWrite, s.objects[1], 5*time.Second, nil)
		s.runFor(5 * time.Second)
		s.require(c.ended && c.status == register.Unavailable, "the write was not refused")
	})
}

func TestSpaceIsFoundedByAServerThatDrainsBeforeItHasHeard(t *testing.T) {
	m := withServers(6)
	m.Spaces = []space.Space{{Name: "city", Shards: 2}}
	playWith(t, m, func(s scene) {
		leaver := s.awaitMachine(func(m *machine) bool { return !s.installed().Has(m.id) })
		s.keepUnaware(leaver.id)
		s.createSpaceAt(s.installed().Members[0])
		s.require(s.chains[1].installed.Has(leaver.id) || s.chains[2].installed.Has(leaver.id), "it has no seat")
		s.swapOut(leaver)
	})
}

// The members of the default space hold the catalogue's object, but have not heard of the space themselves.
func TestSpaceIsNotFoundedAgainByADiskThatHasGoneBack(t *testing.T) {
	playSpace(t, 6, func(s scene) {
		var spares []*machine
		for _, m := range s.machines {
			if !s.installed().Has(m.id) {
				spares = append(spares, m)
			}
		}
		victim, snapshot := spares[0], spares[0].disk.clone()
		s.loses = func(k *packet) bool { return is[*node.CatalogueNews](k) && s.installed().Has(k.to) }
		s.createSpaceAt(victim.id)
		s.doTo(s.objects[1], victim.id, opWrite)

		s.loses = is[*node.CatalogueNews]
		s.goBackUnnoticed(victim, snapshot)
		s.awaitDone(handoverLimit, "the catch-up", func() bool { return victim.proc.node.Status().DiskProven() })
		s.loses = nil
		s.runFor(callLimit)
		s.require(s.chains[1].installed.Number == 1 && victim.disk.objects[1].Tag == s.objects[1].told, "it has lost its seat, or its write")
	})
}

func TestSpaceTakesNoMessageAboutAnotherWithItsNumber(t *testing.T) {
	playSpace(t, 3, func(s scene) {
		s.createSpaces()
		p, foreign := s.listener(1), quorum.View{Current: quorum.Config{Number: 9, Members: []quorum.ServerID{2}}}
		p.run(func() {
			p.node.Receive(2, node.Envelope{Shard: 1, Space: s.spaces.agreed.ID(1) + 2, Epoch: foreign.Epoch(), View: &foreign, Body: &node.Reply{}})
			p.node.Receive(2, node.Envelope{Body: &node.Gossip{Catalogue: 1, Views: []node.ShardView{{Shard: 1, View: foreign}}}})
		})
		s.require(p.node.Status().View(1).Current.Number == 1, "it has taken the other space's view")
	})
}

// The one shard of the default space, and so the catalogue's object, loses its majority. So do some of the spaces' shards.
func TestSpacesAreRecovered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		w := newWorld(seed, nil)
		w.mix = drawMix(w.dice)
		w.mix.Shards, w.mix.Servers = 1, w.mix.Replicas+3
		w.drawSpaces()
		if err := w.try(w.loseAndRecoverInMix); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The disk is as a twin's would be, which was cloned with its witness before the original's pledge.
func TestSpaceGivesNoVoteToAProvenDiskWithoutAPledge(t *testing.T) {
	playSpace(t, 3, func(s scene) {
		s.keepUnaware(3)
		s.createSpaceAt(1)
		m := s.listener(3).machine
		s.stop(m)
		m.disk.catalogue.Pledge, s.loses = 0, nil
		s.start(m)
		s.stepUntil(func() bool { return m.proc.node.Status().Shards() == 2 })
		s.require(m.proc.node.Status().Amnesia() == 1, "it has founded the shard")
	})
}

// Only the maker can reach the server, so nobody who would know of a twin has checked its disk.
func TestSpaceIsNotFoundedOnADiskThatNoMajorityHasChecked(t *testing.T) {
	playSpace(t, 6, func(s scene) {
		maker := s.awaitMachine(func(m *machine) bool { return !s.installed().Has(m.id) })
		unchecked := s.awaitMachine(func(m *machine) bool { return m != maker && !s.installed().Has(m.id) })
		s.stop(unchecked)
		s.runFor(time.Second) // for what is on its way there
		s.loses = func(k *packet) bool {
			return k.to == unchecked.id && k.from.id != maker.id || k.from.id == unchecked.id && k.to != maker.id
		}
		s.start(unchecked)
		ask := func() (pledged bool) {
			p := unchecked.proc
			p.run(func() { p.node.Receive(maker.id, node.Envelope{Body: &node.CatalogueNews{Ask: 1, Pledge: true}}) })
			s.runFor(time.Second)
			return unchecked.disk.catalogue.Pledge != 0
		}
		s.require(!ask(), "it has pledged")
		s.loses = nil
		s.require(ask(), "it doesn't pledge once it can be checked")
	})
}

func TestSpaceHasNoSayInTheClockOrTheNumberOfCopies(t *testing.T) {
	playSpace(t, 6, func(s scene) {
		spare := s.awaitMachine(func(m *machine) bool { return !s.installed().Has(m.id) })
		s.loses = func(k *packet) bool { return is[*node.CatalogueNews](k) && s.installed().Has(k.from.id) }
		s.createSpaceAt(spare.id)
		s.destroy(s.chains[1].installed.Members...)
		s.runFor(callLimit)
		p, changed := s.member(0), false
		voting, _ := p.node.Status().ClockViews()
		s.require(len(p.node.Status().Health().Lost) == 1 && len(voting) == 1, "the space has not stopped, or it votes on the time")
		p.run(func() { p.node.Operator().SetReplicas(3, callLimit, func(err error) { changed = err == nil }) })
		s.awaitDone(callLimit, "the change of copies", func() bool { return changed })
	})
}
