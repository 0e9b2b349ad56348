package faults

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func isDark(region string) func(client.Status) bool {
	return func(s client.Status) bool {
		return !slices.ContainsFunc(s.Servers, func(row client.ServerStatus) bool { return row.Region == region && row.State != "dead" })
	}
}

// Region a is cut off and b is destroyed, so the default space can be recovered only by giving both up.
func TestARecoverySparesAHomeThatIsCutOff(t *testing.T) {
	t.Parallel()
	d := &disaster{testCluster: startWithHome(t, "zone")}
	at, home := d.in("c")[0], d.in("a")
	outside := d.pinned(at)
	_, err := outside.Put(bounded(t), "x", []byte("before"))
	must(t, err)
	l := loadAtHome(t, d.testCluster, "a", "a")
	l.flow()
	must(t, cluster.Isolate(bounded(t), home...))
	d.strike(d.in("b")...)
	d.awaitStatus(at, "the home to be dark", isDark("a"))
	if out, _ := theseus(t, "", "recover", "--addr", at.Address); !strings.Contains(out, "two histories") {
		t.Errorf("recover gives no warning:\n%s", out)
	}
	recoverIn := func(spaces, want string) {
		eventually(t, "recover to say "+want, func() error {
			if out, _ := theseus(t, "", "recover", "--addr", at.Address, "--spaces", spaces, "--accept-data-loss", strings.Join(d.lost, ",")); !strings.Contains(out, want) {
				return errors.New(out)
			}
			return nil
		})
	}
	recoverIn("default", "may have newer data of the space default")
	for _, s := range home {
		d.lost = append(d.lost, s.ID())
	}
	recoverIn("", "no space is named")
	recoverIn("defualt", "no running server knows of a space")
	recoverIn("default", "Recovered 8 shards")
	eventually(t, "a put outside", func() error { _, err := outside.Put(bounded(t), "x", []byte("after")); return err })
	l.flow()
	must(t, cluster.Heal(bounded(t), home...))
	d.settle()
	l.stop()
	l.readBack(outside.Space(homedSpace))
	l.check()
	x, err := d.pinned(home[0]).Get(bounded(t), "x")
	if must(t, err); string(x.Value) != "after" {
		t.Errorf("the home reads %q in the default space", x.Value)
	}
}

// The default space has no copy in the home, as it wouldn't once the region had been dark for long.
func TestServersRestartOneByOneBesideADarkHome(t *testing.T) {
	t.Parallel()
	d := &disaster{testCluster: start(t, cluster.Options{Shards: 1})}
	for range 2 {
		_, err := d.Add(bounded(t), "d")
		must(t, err)
	}
	d.settle()
	d.operate(0, "space", "create", homedSpace, "--home", "d", "--survive", "zone", "--shards", "2")
	d.settle()
	d.strike(d.in("d")...)
	for _, s := range d.Running() {
		d.awaitStatus(s, "the home to be dark", isDark("d"))
	}
	for _, s := range d.Running() {
		s.ExpectExit()
		rolled := make(chan error, 1)
		go func() { rolled <- d.Operate(bounded(t), d.Target(), "restart", s.ID()) }()
		eventually(t, "the server to stop", func() error {
			if s.Running() {
				return errors.New("it is running")
			}
			return nil
		})
		must(t, s.Start(bounded(t)))
		must(t, <-rolled)
		eventually(t, "the server to be whole", func() error { return s.Whole(bounded(t)) })
	}
}

// The home is cut off. Then its space is moved, the server that answers is new, and another joins the home's region on this side.
func TestNoCommandHidesThatAHomeMayBeServing(t *testing.T) {
	t.Parallel()
	d := &disaster{testCluster: start(t, cluster.Options{Servers: 6, Shards: 2, RTT: nearRegions})}
	d.operate(0, "space", "create", homedSpace, "--home", "a", "--survive", "zone", "--shards", "2")
	d.settle()
	home, at := d.in("a"), d.in("b")[0]
	ids := []string{home[0].ID(), home[1].ID()}
	must(t, cluster.Isolate(bounded(t), home...))
	requireWarnings := func(after string) {
		var st client.Status
		d.awaitStatus(at, "the home's servers to be dead", func(s client.Status) bool {
			st = s
			return len(s.Spaces) > 0 && !slices.ContainsFunc(s.Servers, func(row client.ServerStatus) bool { return slices.Contains(ids, row.ID) && row.State != "dead" })
		})
		for _, id := range ids {
			if row, _ := client.FindServer(st, id); row.Region != "a" {
				t.Errorf("after %s, a server of the home is in region %q", after, row.Region)
			}
		}
		for _, command := range []string{"status", "recover"} {
			if out, _ := theseus(t, "", command, "--addr", at.Address); !strings.Contains(out, "only cut off") {
				t.Errorf("after %s, %s gives no warning:\n%s", after, command, out)
			}
		}
		eventually(t, "the metric after "+after, func() error {
			if d.metric(at, "theseus_space_home_dark", `home="a"`) != 1 || d.metric(at, "theseus_space_shards_lost", `home="a"`) != 2 {
				return errors.New("the alert would not fire")
			}
			return nil
		})
	}
	requireWarnings("the cut")
	if out, _ := theseus(t, "", "space", "move", homedSpace, "--home", "b", "--addr", at.Address); !strings.Contains(out, "may still be taking writes") {
		t.Errorf("the move gives no warning:\n%s", out)
	}
	requireWarnings("a move")
	at = d.add("c")
	requireWarnings("a new server")
	id := d.add("a").ID()
	d.awaitStatus(at, "the newcomer", func(s client.Status) bool { row, _ := client.FindServer(s, id); return row.State == "live" })
	requireWarnings("a new server in the home's region")
}
