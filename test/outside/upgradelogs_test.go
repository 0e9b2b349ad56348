package outside

import (
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/logs"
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
			servers[0].kill()
			servers[0].start() // it must remember
			for _, at := range servers[:2] {
				c.await("the restart", func() bool { return c.runAt(at, "put", "k", "v") == nil })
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

// Neither a name that looks like a record nor a call that stores no log ends the way back.
func TestAnUpgradeIsNotFinalUntilSomethingIsStored(t *testing.T) {
	needBeside(t)
	if olderHasLogs() {
		t.Skip("needs a release before logs")
	}
	c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 3, shards: 2, rtt: "a-b=1,b-c=1,a-c=1"})
	c.must("space", "create", "market", "--transactions", "--shards", "1")
	servers := c.all()
	c.upgradeInTurn(servers[:1])
	for _, path := range []string{"/v1/objects/" + url.PathEscape(logs.HeadName("chat")), "/v1/spaces/market/objects/" + url.PathEscape(logs.Records+"x")} {
		if !c.await("a put of "+path, func() bool { return servers[2].ask("PUT", path, "1", nil) }) {
			return
		}
	}
	c.upgradeInTurn(servers[1:])
	if err := c.runAt(servers[0], "append", "chat", "hello"); err == nil || !strings.Contains(err.Error(), "invalid") {
		t.Errorf("an append in a space without logs: %v", err)
	}
	c.await("the delete of a log that doesn't exist", func() bool { return c.runAt(servers[0], "delete", "--prefix", "{r}/", "--space", "market") == nil })

	servers[0].kill()
	servers[0].upgraded.Store(false)
	servers[0].start()
	c.await("a call at the server that went back", func() bool { return c.runAt(servers[0], "put", "k", "v") == nil })
	for _, s := range servers {
		if s.hasLogged("refuses the servers and backups of release 0.4") {
			t.Errorf("the version rose at %s", s.name)
		}
	}
}

// A server that is upgraded while another is away can't know that one's release. One that has seen it upgraded knows, even after a restart.
func TestAnUpgradeNeedsEverySeatedServerToHaveBeenSeen(t *testing.T) {
	needBeside(t)
	if olderHasLogs() {
		t.Skip("needs a release before logs")
	}
	for name, first := range firstUses {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 3, shards: 2, secure: true, rtt: "a-b=1,b-c=1,a-c=1"})
			c.must("space", "create", "market", "--transactions", "--shards", "2")
			c.await("the space to settle", c.settled)
			servers := c.all()
			asked, away := servers[0], servers[2]
			serves := func() bool { return c.runAt(asked, "put", "k", "v") == nil }
			for _, s := range servers {
				s.kill()
			}
			for _, s := range servers[:2] {
				c.startUpgraded(s)
			}
			c.await("two servers to serve", serves)
			if err := c.runAt(asked, first...); err == nil {
				t.Errorf("%v was taken, though a server that may be older has seats", first)
			}

			c.startUpgraded(away)
			c.await("the cluster to settle", c.settled)
			c.await("a write after the return", serves)
			away.kill()
			asked.kill()
			asked.start()
			c.await("the first use", func() bool { return c.runAt(asked, first...) == nil })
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

func (c *cluster) runAt(at *server, args ...string) error {
	if out, err := c.command(c.t.Context(), append(args, "--addr", loopback(at.port))...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (c *cluster) upgradeInTurn(servers []*server) {
	for _, s := range servers {
		s.kill()
		c.startUpgraded(s)
		c.await("the cluster to settle", c.settled)
	}
}
