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
