package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// Two of three servers are paused. The third is replaced meanwhile, by a server that joins through
// it, the only live one. The two then wake at their old addresses, and the cluster must become whole.
func TestASuccessorFindsSeveralSleepers(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Shards: 2})
	awake, sleepers := c.Servers()[0], c.Servers()[1:]
	_, err := c.pinned(awake).Put(bounded(t), "k", []byte("v"))
	must(t, err)
	for _, s := range sleepers {
		s.Pause()
	}
	time.Sleep(10 * time.Second)

	ports, release, err := cluster.ReservePorts(13000)
	must(t, err)
	t.Cleanup(release)
	address, dir := fmt.Sprint("127.0.0.1:", ports.Native), t.TempDir()
	successor, err := cluster.Command{Log: filepath.Join(c.Dir(), "successor.log"), Args: []string{clustertest.Binary(t), "server", "--data-dir", dir,
		"--region", "a", "--listen", address, "--join", awake.Address}}.Start()
	must(t, err)
	defer func() { successor.Signal(syscall.SIGKILL); <-successor.Done() }()
	status := func() (s client.Status, err error) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		db, err := client.Dial(ctx, address, client.Pinned())
		if err != nil {
			return s, err
		}
		defer db.Close()
		return db.Status(ctx)
	}
	eventually(t, "the successor to join", func() error {
		s, err := status()
		if err == nil && s.Shards == 0 {
			err = fmt.Errorf("it has no cluster")
		}
		return err
	})
	awake.Terminate(5 * time.Second)
	for _, s := range sleepers {
		s.Resume()
	}

	var seen client.Status
	for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(time.Second) {
		if seen, _ = status(); seen.Shards > 0 && len(seen.Lost) == 0 {
			return
		}
	}
	theirs, _ := sleepers[0].Status(bounded(t))
	t.Errorf("45 s after the two woke, the successor says that %d of 2 shards are lost, and they say that %d are short of a copy", len(seen.Lost), len(theirs.Degraded))
}
