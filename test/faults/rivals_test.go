package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"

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
