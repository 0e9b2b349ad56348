package faults

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// addUndialable starts a server that advertises a port at which nothing listens, until mend is called.
func (c testCluster) addUndialable(region string) (s *cluster.Server, mend func()) {
	ports, release, err := cluster.ReservePorts(0)
	must(c.t, err)
	c.t.Cleanup(release)
	front := net.JoinHostPort("127.0.0.1", fmt.Sprint(ports.Native))
	s, err = c.AddSpec(bounded(c.t), cluster.Spec{Region: region, Flags: []string{"--advertise", front}})
	must(c.t, err)
	return s, func() { relay(c.t, front, s.Address, func(conn net.Conn) net.Conn { return conn }) }
}

func (c testCluster) awaitUndialable(at, s *cluster.Server) (row client.ServerStatus) {
	id := s.ID()
	eventually(c.t, "status to say that it can't be dialled", func() error {
		st, err := at.Status(bounded(c.t))
		if row, _ = client.FindServer(st, id); err == nil && !row.Undialable {
			return fmt.Errorf("%+v", row)
		}
		return err
	})
	return row
}

func TestAServerThatCannotBeDialledGetsNoSeat(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 8, RTT: nearRegions})
	leaver, observer := c.in("a")[0], c.in("b")[0]
	leaver.Signal(syscall.SIGTERM)
	newcomer, mend := c.addUndialable("a")
	if row := c.awaitUndialable(observer, newcomer); row.State != api.Waiting || row.Shards > 0 {
		t.Errorf("it is %s, with %d shards", row.State, row.Shards)
	}
	if newcomer.Ready(bounded(t)) == nil || !leaver.Running() {
		t.Error("it is ready, or the drain has ended")
	}
	eventually(t, "status and the log to say why", func() error {
		out, _ := exec.CommandContext(bounded(t), clustertest.Binary(t), "status", "--addr", observer.Address).CombinedOutput()
		log, _ := os.ReadFile(newcomer.Log)
		if !strings.Contains(string(out), "can't dial server") || !strings.Contains(string(log), "can't dial this one") {
			return errors.New(string(out) + newcomer.LogTail())
		}
		return nil
	})

	mend()
	c.awaitExit(leaver)
	if members := c.inspect(observer, "x").Current; !slices.Contains(members, newcomer.ID()) {
		t.Errorf("once it can be dialled, the members are %v", members)
	}
}

func TestInitRefusesAServerThatCannotBeDialled(t *testing.T) {
	t.Parallel()
	c := empty(t, cluster.Options{})
	first := c.add("a")
	c.add("b")
	third, _ := c.addUndialable("c")
	db := c.pinned(first)
	eventually(t, "a refusal", func() error {
		c.awaitUndialable(first, third) // gossip drops it from time to time
		err := db.Init(bounded(t), client.InitOptions{Shards: 4})
		if err == nil {
			t.Fatal("init gave it seats")
		} else if strings.Contains(err.Error(), "can't dial server") {
			return nil
		}
		return err
	})
}
