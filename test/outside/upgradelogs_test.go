package outside

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestLogsAndBoundsWaitForTheLastServersUpgrade(t *testing.T) {
	needBeside(t)
	c := startCluster(t, evidence(t), shape{older: *older, replicas: 3, servers: 3, shards: 4, rtt: "a-b=1,b-c=1,a-c=1"})
	c.must("space", "create", "market", "--transactions", "--shards", "2")
	run := func(at *server, args ...string) (string, error) {
		out, err := c.command(t.Context(), append(args, "--addr", loopback(at.port))...).CombinedOutput()
		return string(out), err
	}
	backUp := func(at *server) (string, error) {
		return run(at, "backup", filepath.Join(t.TempDir(), "backup"), "--prefix", "{r")
	}
	upgrade := func(s *server) {
		s.kill()
		c.startUpgraded(s)
		c.await("the cluster to settle", c.settled)
	}
	spend, chat := []string{"add", "--min", "0", "gold", "0"}, []string{"append", "{r}/chat", "hello", "--space", "market"}
	servers := c.all()
	upgrade(servers[0])
	upgrade(servers[1])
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
	upgrade(servers[2])
	for _, args := range [][]string{spend, chat} {
		c.await(args[0]+" to be taken", func() bool { _, err := run(servers[0], args...); return err == nil })
	}
	oldBackup := c.command(t.Context(), "backup", filepath.Join(t.TempDir(), "backup"))
	oldBackup.Path = *older
	if out, err := oldBackup.CombinedOutput(); err == nil || !strings.Contains(string(out), "upgrade the client") {
		t.Errorf("a backup by the older release: %v, %s", err, out)
	}

	c.addsUpgraded.Store(false)
	late := c.add("a")
	late.start()
	for _, at := range []*server{servers[0], late} {
		c.await("a backup at "+at.name+" to be refused", func() bool {
			out, err := backUp(at)
			return err != nil && strings.Contains(out, "would leave them out")
		})
	}
}
