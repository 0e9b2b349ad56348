package faults

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestACompleteRestoreWritesAsManyObjectsAsItsBackupHas(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "restore-counts-dont-add-up")
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	backup := filepath.Join(t.TempDir(), "backup")
	fill(t, c.bankClient("a"), "{room}/chat", 1, 100, 1)
	c.operate(0, "backup", backup)
	out := c.operate(0, "restore", backup, "--existing", "overwrite", "--allow-lower-versions")
	counts := regexp.MustCompile(`(?s)a backup of (\d+) .*Wrote (\d+)`).FindStringSubmatch(out)
	if counts == nil {
		t.Fatalf("no counts in %q", out)
	} else if counts[1] != counts[2] {
		bug.Error(out)
	}
}

// To refuse, or to say what it is waiting for, would do.
func TestRecoverSaysSomethingAtALoneSurvivorThatHasRestarted(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "recover-hangs-at-lone-survivor")
	c := start(t, cluster.Options{Shards: 2})
	servers := c.Running()
	for _, s := range servers {
		s.Kill()
	}
	survivor := servers[0]
	must(t, survivor.Start(bounded(t)))
	var lost []string
	eventually(t, "recover prints a command", func() error {
		out, _ := theseus(t, "", "recover", "--addr", survivor.Address)
		if lost = regexp.MustCompile(`theseus recover --accept-data-loss (\S+)`).FindStringSubmatch(out); lost == nil {
			return fmt.Errorf("it says %q", out)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	out, _ := exec.CommandContext(ctx, clustertest.Binary(t), "recover", "--accept-data-loss", lost[1], "--addr", survivor.Address).CombinedOutput()
	if ctx.Err() != nil && len(out) == 0 {
		bug.Error("after 30 s, the command has neither ended nor said anything")
	}
}

func TestDrainEndsSoonAfterItsServerHasExited(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "drain-reports-15s-late")
	c := start(t, cluster.Options{Servers: 6, Shards: 8})
	leaver, exited := c.Running()[0], make(chan time.Time, 1)
	leaver.ExpectExit()
	go func() {
		<-leaver.Process().Done()
		exited <- time.Now()
	}()
	out := c.operate(0, "drain", leaver.Address)
	if late := time.Since(<-exited); late > 4500*time.Millisecond {
		bug.Errorf("the command ended %v after the server:\n%s", late, out)
	}
}

func TestPutsWithATimeToLiveSurviveARestartBesideADeadServer(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "ttl-put-unknown-after-restart")
	c := start(t, cluster.Options{Shards: 4, RTT: "a-b=40,a-c=80,b-c=120"})
	restarting := c.in("a")[0]
	db := dial(t, c.Target(), client.WithRegion("a"))
	c.in("b")[0].Kill()
	var puts sync.WaitGroup
	var failed atomic.Int64
	for round := range 3 {
		for i := range 300 {
			time.Sleep(10 * time.Millisecond)
			puts.Go(func() {
				if _, err := db.Put(bounded(t), fmt.Sprint(round, "/", i), nil, client.TTL(time.Hour)); err != nil && failed.Add(1) == 1 {
					bug.Error(err)
				}
			})
		}
		restarting.Kill()
		must(t, restarting.Start(bounded(t)))
		puts.Wait()
	}
	t.Logf("%d puts failed", failed.Load())
}

func TestARelayThatIsCutOffFromAllTheDataIsNotReady(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "cut-off-relay-stays-ready")
	c := start(t, cluster.Options{DataRegions: space.RegionsOf("a", "b", "c"), Shards: 8})
	relay, bridge := c.add("d"), c.add("e")
	c.settle()
	db := c.pinned(relay)
	_, err := db.Put(bounded(t), "x", nil)
	must(t, err)
	must(t, relay.SetFaults(bounded(t), cluster.Faults{Isolated: true, Except: []string{bridge.ID()}}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := db.Get(ctx, "x"); err == nil {
		t.Fatal("it still reaches the data")
	}
	if <-ctx.Done(); relay.Ready(bounded(t)) == nil {
		bug.Error("it has served no read for 20 s, and is ready")
	}
}

func TestSheddingAShardFillsNoNeighbour(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "shedding-fills-neighbour")
	room := []string{"14", "16"}
	c := startOn(t, cluster.Options{Servers: 4, Shards: 8}, func(s *cluster.Server) {
		if s.Region == "a" {
			s.AddFlags("--names-mb", room[0])
			room = room[1:]
		}
	})
	percent := func(s *cluster.Server) int {
		status, err := s.Status(bounded(t))
		must(t, err)
		return status.Self.NamesPercent
	}
	db, small, large := c.pinned(c.in("b")[0]), c.in("a")[0], c.in("a")[1]
	for n := int64(0); percent(small) < 96; {
		for range 20 {
			n++
			_, err := db.Put(bounded(t), string(numbered(n, 1000)), nil)
			must(t, err)
		}
	}
	before := percent(large)
	time.Sleep(20 * time.Second)
	if after := percent(large); after >= 100 {
		bug.Errorf("with no call, the neighbour went from %d%% full to %d%%", before, after)
	}
}

func TestABackupOfABusyLogEndsFarFromItsHome(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "backup-chases-busy-log")
	const kept, size = 250, 12_000
	c := start(t, cluster.Options{Servers: 9, Shards: 2, RTT: "a-b=120,a-c=120,b-c=120"})
	c.operate(0, "space", "create", "bank", "--shards", "1", "--transactions", "--home", "a", "--survive", "zone")
	db := c.bankClient("a")
	_, err := db.Commit(bounded(t), client.Retain("chat", client.Retention{Keep: kept}))
	must(t, err)
	fill(t, db, "chat", 1, kept, size)
	ctx, stop := context.WithTimeout(t.Context(), 40*time.Second)
	var appends sync.WaitGroup
	defer appends.Wait()
	defer stop()
	appends.Go(func() {
		for tick := time.Tick(time.Second / kept); ctx.Err() == nil; <-tick {
			appends.Go(func() { db.Append(ctx, "chat", make([]byte, size)) })
		}
	})
	backup := exec.CommandContext(ctx, clustertest.Binary(t), "backup", filepath.Join(t.TempDir(), "backup"), "--wait", "20s", "--addr", c.in("c")[0].Address)
	if out, err := backup.CombinedOutput(); ctx.Err() != nil || strings.Contains(string(out), "changed faster") {
		bug.Errorf("the backup of 3 MB ended with %v: %s", err, out)
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
