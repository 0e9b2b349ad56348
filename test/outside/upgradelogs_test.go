package outside

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
)

func TestLogsAndBoundsWaitForTheLastServersUpgrade(t *testing.T) {
	needBeside(t)
	if olderHasLogs() {
		t.Skip("needs a release before logs")
	}
	c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 3, shards: 4, rtt: "a-b=1,b-c=1,a-c=1"})
	c.must("space", "create", "market", "--transactions", "--shards", "2")
	run := func(at *server, args ...string) (string, error) {
		out, err := c.command(t.Context(), append(args, "--addr", loopback(at.port))...).CombinedOutput()
		return string(out), err
	}
	backUp := func(at *server) (string, error) {
		return run(at, "backup", filepath.Join(t.TempDir(), "backup"), "--prefix", "{r")
	}
	spend, chat := []string{"add", "--min", "0", "gold", "0"}, []string{"append", "{r}/chat", "hello", "--space", "market"}
	servers := c.all()
	c.upgradeInTurn(servers[:2])
	for _, at := range servers[1:] {
		for _, args := range [][]string{spend, chat} {
			if out, err := run(at, args...); err == nil || !strings.Contains(out, "invalid") {
				t.Errorf("%v at %s, beside an older server: %v, %s", args, at.name, err, out)
			}
		}
		if out, err := backUp(at); err != nil {
			t.Errorf("a backup at %s, beside an older server: %v, %s", at.name, err, out)
		}
	}
	c.upgradeInTurn(servers[2:])
	for _, args := range [][]string{spend, chat} {
		c.await(args[0]+" to be taken", func() bool { _, err := run(servers[0], args...); return err == nil })
	}
}

func olderHasLogs() bool { return exec.Command(*older, "revoke", "--help").Run() == nil }

// Each kind of state that release 0.4 would undo keeps out its servers, new or on a disk, and its backups.
func TestAnUpgradeIsFinalAfterTheFirstLogOrRevocation(t *testing.T) {
	needBeside(t)
	if olderHasLogs() {
		t.Skip("needs a release before logs")
	}
	for name, first := range firstUses {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 3, shards: 2, secure: true, rtt: "a-b=1,b-c=1,a-c=1"})
			c.must("space", "create", "market", "--transactions", "--shards", "2")
			servers := c.all()
			c.upgradeInTurn(servers[:2])
			absent := servers[2].id()
			servers[2].kill()
			for _, at := range servers[:2] {
				c.await("the older server to be missed", func() bool {
					return !slices.ContainsFunc(at.status().Servers, func(s client.ServerStatus) bool { return s.ID == absent && s.Release != "" })
				})
				if out, err := c.command(t.Context(), append(first, "--addr", loopback(at.port))...).CombinedOutput(); err == nil || !strings.Contains(string(out), "invalid") {
					t.Errorf("%v at %s, while an older server with seats is down: %v, %s", first, at.name, err, out)
				}
			}
			c.upgradeInTurn(servers[2:])
			c.mustOlder("backup", filepath.Join(t.TempDir(), "backup"))
			c.await("the first use", func() bool { return c.command(t.Context(), first...).Run() == nil })

			for _, at := range servers {
				c.await("an older backup to be refused at "+at.name, func() bool {
					backup := c.command(t.Context(), "backup", filepath.Join(t.TempDir(), "backup"), "--addr", loopback(at.port))
					backup.Path = *older
					out, err := backup.CombinedOutput()
					return err != nil && strings.Contains(string(out), "upgrade the client")
				})
			}
			c.addsUpgraded.Store(false)
			late := c.add("a")
			late.start()
			late.requireRefusal("no wire version in common")
			servers[0].kill()
			servers[0].upgraded.Store(false)
			servers[0].start()
			servers[0].requireRefusal("disk format")
		})
	}
}

// A release that has logs and revocations, but saves no version, upgrades one server at a time. Its disks then have the version.
func TestAnUpgradeFindsTheLogsAndRevocationsOfTheReleaseBefore(t *testing.T) {
	needBeside(t)
	if !olderHasLogs() {
		t.Skip("needs a release with logs")
	}
	for name, first := range firstUses {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 4, shards: 2, secure: true, rtt: "a-b=1,b-c=1,a-c=1"})
			c.must("space", "create", "market", "--transactions", "--shards", "1")
			c.await("the space to settle", c.settled)
			c.mustOlder(first...)
			c.upgradeInTurn(c.all())
			c.mustOlder("backup", filepath.Join(t.TempDir(), "backup"))
			for _, s := range c.all() {
				c.await(s.name+" to save the version", func() bool { return s.hasLogged("refuses the servers and backups of release 0.4") })
			}
		})
	}
}

var firstUses = map[string][]string{"a log": {"append", "{r}/chat", "hello", "--space", "market"}, "a revocation": {"revoke", "eve"}}

func (c *cluster) upgradeInTurn(servers []*server) {
	for _, s := range servers {
		s.kill()
		c.startUpgraded(s)
		c.await("the cluster to settle", c.settled)
	}
}
