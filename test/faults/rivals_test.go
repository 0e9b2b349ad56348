package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// awaitHalted waits until a server's status says that it takes no call because of a rival.
func (c testCluster) awaitHalted(s, rival *cluster.Server) {
	c.t.Helper()
	eventually(c.t, s.Name+" has halted", func() error {
		out, code := theseus(c.t, "", "status", "--addr", s.Address)
		_, verdict, _ := strings.Cut(out, "follow another recovery")
		if code != 8 || !strings.Contains(verdict, rival.ID()) || !strings.Contains(verdict, "this server takes no call") {
			return fmt.Errorf("status exits %d: %s", code, out)
		}
		return nil
	})
}

// giveWay does to one side of a rivalry as its status says.
func (c testCluster) giveWay(side ...*cluster.Server) {
	c.t.Helper()
	status, err := side[0].Status(bounded(c.t))
	must(c.t, err)
	for _, s := range side {
		s.Kill()
		s.AddFlags("--give-way", status.Self.GiveWay)
	}
	c.boot(side...)
}

// Each side of a cut recovers the default space alone. The side that gives way is the home of another space.
func TestGivingWayKeepsTheSpacesThatNoRecoveryTouched(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1})
	kept, home, destroyed := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	run := func(at *cluster.Server, args ...string) (out string) {
		eventually(t, args[0], func() error {
			var code int
			if out, code = theseus(t, "", append(args, "--addr", at.Address)...); code != 0 {
				return fmt.Errorf("it exits %d: %s", code, out)
			}
			return nil
		})
		return out
	}
	losers := []*cluster.Server{home, c.add("b")}
	c.settle()
	run(kept, "space", "create", "tokyo", "--home", "b", "--survive", "zone", "--shards", "1")
	c.settle()
	everyone := []string{kept.ID(), home.ID(), losers[1].ID(), destroyed.ID()}
	for _, s := range losers {
		s.Pause() // so that no stand-in takes a seat between the two faults
	}
	destroyed.Kill()
	must(t, cluster.Isolate(t.Context(), kept))
	for _, s := range losers {
		s.Resume()
	}
	recoverDefault := func(at *cluster.Server, lost ...string) {
		status, err := at.Status(bounded(t))
		must(t, err)
		var holders []string
		for _, s := range status.Servers {
			if s.Shards > 0 && slices.Contains(lost, s.ID) {
				holders = append(holders, s.ID)
			}
		}
		run(at, "recover", "--spaces", "default", "--accept-data-loss", strings.Join(holders, ","))
	}
	recoverDefault(kept, everyone[1:]...)
	recoverDefault(home, everyone[0], everyone[3])
	run(kept, "put", "chosen", "first side")
	run(home, "put", "given-up", "second side")
	run(home, "put", "--space", "tokyo", "untouched", "at home")

	must(t, cluster.Heal(t.Context(), kept))
	c.awaitHalted(kept, home)
	c.awaitHalted(home, kept)
	c.giveWay(losers...)
	for _, s := range []*cluster.Server{kept, home} {
		if chosen, untouched := run(s, "get", "chosen"), run(s, "get", "--space", "tokyo", "untouched"); !strings.Contains(chosen, "first side") || !strings.Contains(untouched, "at home") {
			t.Errorf("%s reads %q and %q", s.Name, chosen, untouched)
		}
	}
	eventually(t, "the other side's value is saved", func() error {
		if names := run(kept, "list", ""); !strings.Contains(names, "lost+found/given-up.") || strings.Count(names, "given-up") != 1 {
			return fmt.Errorf("the space has %s", names)
		}
		return nil
	})
}

// Both sides recover a space with a home, and each then makes a space. The side that gives way has made its own
// after a recovery of the catalogue, which the other side never needed. So it has the later era.
func TestGivingWayGivesUpTheSpaceThatItsSideHasMade(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1})
	chosen, loser := []*cluster.Server{c.in("a")[0], c.in("c")[0]}, c.in("b")[0]
	second := c.add("b") // the one of these two that has no seat in the default space is lost to both sides
	c.settle()
	_, err := c.pinned(loser).CreateSpace(bounded(t), client.SpaceInfo{Name: "tokyo", Shards: 1, Home: "b", Survive: "region"})
	must(t, err)
	c.settle()
	if !slices.ContainsFunc(c.inspect(loser, "o0").Copies, func(copy client.Copy) bool { return copy.ID == loser.ID() }) {
		loser = second
	}
	everyone := c.Running()
	goOnAlone := func(side []*cluster.Server, newcomers []string, makes string) []*cluster.Server {
		lost := slices.DeleteFunc(slices.Clone(everyone), func(s *cluster.Server) bool { return slices.Contains(side, s) })
		for _, s := range c.Running() {
			s.Pause() // so that no stand-in takes a seat between the deaths
		}
		for _, s := range c.Running() {
			s.Kill()
		}
		c.boot(side...)
		for _, region := range newcomers {
			side = append(side, c.add(region))
		}
		c.recoverWithout(lost, side[0])
		db := c.pinned(side[0])
		eventually(t, "a new space", func() error {
			_, err := db.CreateSpace(bounded(t), client.SpaceInfo{Name: makes, Shards: 2})
			return err
		})
		fillSpace(t, db, makes)
		for _, in := range []string{"default", "tokyo"} {
			eventually(t, "a put", func() error { _, err := db.Space(in).Put(bounded(t), makes, []byte(makes)); return err })
		}
		return side
	}
	losers := goOnAlone([]*cluster.Server{loser}, []string{"a", "b"}, "given-up")
	chosen = goOnAlone(chosen, []string{"b", "b"}, "chosen")

	c.boot(losers...)
	c.awaitHalted(loser, chosen[0])
	if out, _ := theseus(t, "", "status", "--addr", loser.Address); !strings.Contains(out, "Each side has made a space") {
		t.Errorf("the operator is not warned: %s", out)
	}
	c.giveWay(losers...)
	for _, s := range losers {
		eventually(t, "a disk to be set aside", func() error {
			if status, err := s.Status(t.Context()); status.Self.SetAside != 1 || status.Self.State != "live" {
				return fmt.Errorf("%s says %+v: %v", s.Name, status.Self, err)
			}
			return nil
		})
	}
	for _, s := range c.Running() {
		db := c.pinned(s)
		awaitSpace(t, db, "chosen")
		if status, err := s.Status(bounded(t)); err != nil || slices.Contains(chosen, s) && status.Self.SetAside > 0 {
			t.Errorf("%s has set %d disks aside: %v", s.Name, status.Self.SetAside, err)
		}
		if _, err := db.Space("given-up").Get(bounded(t), "o0"); !errors.Is(err, client.ErrNoSuchSpace) {
			t.Errorf("%s answers %v", s.Name, err)
		}
	}
	for _, in := range []string{"default", "tokyo"} {
		eventually(t, "the other side's value is saved", func() error {
			page, err := c.pinned(chosen[0]).Space(in).ListPage(t.Context(), "", "", 0)
			if len(page.Names) != 2 || page.Names[0] != "chosen" || !strings.HasPrefix(page.Names[1], "lost+found/given-up.") {
				return fmt.Errorf("%s has %q: %v", in, page.Names, err)
			}
			return nil
		})
	}
}

// Both sides of a cut recover the default space. The side that gives way also recovers a space that the other serves
// throughout, and one whose majority is really gone.
func TestGivingWayChangesNoSpaceOfTheSideThatIsKept(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1})
	c.add("a")
	c.add("a")
	c.add("c")
	c.settle()
	kept, loser, destroyed := c.in("a"), c.in("b")[0], c.in("c")
	for name, regions := range map[string]space.Regions{"ledger": "a", "bereft": "b,c"} {
		_, err := c.pinned(loser).CreateSpace(bounded(t), client.SpaceInfo{Name: name, Shards: 1, Regions: regions})
		must(t, err)
	}
	c.settle()
	for _, s := range c.Running() {
		if s != loser {
			s.Pause() // so that no stand-in takes a seat between the faults
		}
	}
	must(t, cluster.Isolate(t.Context(), loser))
	var gone []string
	for _, s := range destroyed {
		gone = append(gone, s.ID())
		s.Kill()
	}
	for _, s := range kept {
		s.Resume()
	}
	eventually(t, "a recovery of the default space", func() error {
		_, err := c.pinned(kept[0]).RecoverSpaces(bounded(t), append(gone, loser.ID()), []string{"default"})
		return err
	})
	c.recoverWithout(slices.Concat(kept, destroyed), loser)
	fillSpace(t, c.pinned(kept[0]), "ledger")
	fillSpace(t, c.pinned(loser), "bereft")
	_, err := c.pinned(loser).Space("ledger").Put(bounded(t), "o0", []byte("given up"))
	must(t, err)

	must(t, cluster.Heal(t.Context(), loser))
	c.awaitHalted(loser, kept[0])
	c.giveWay(loser)
	for _, s := range []*cluster.Server{kept[0], loser} {
		awaitSpace(t, c.pinned(s), "ledger")
	}
	eventually(t, "the other side's value is saved", func() error {
		if page, err := c.pinned(kept[0]).Space("ledger").ListPage(t.Context(), "lost+found/", "", 0); len(page.Names) != 1 {
			return fmt.Errorf("lost+found has %q: %v", page.Names, err)
		}
		return nil
	})
	c.recoverWithout(destroyed, kept[0])
	awaitSpace(t, c.pinned(kept[0]), "bereft")
}
