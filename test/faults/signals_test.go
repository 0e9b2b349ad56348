package faults

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// The leaver is the last of its region, so its drain waits for a replacement. The signal says that it can't wait.
func TestASignalHurriesADrainThatHadNoDeadline(t *testing.T) {
	if !*full {
		t.Skip("needs -full, as it waits for a notice to run out")
	}
	t.Parallel()
	c := start(t, cluster.Options{Servers: 5, Shards: 8, RTT: nearRegions, Flags: []string{"--notice", "4s"}})
	db, leaver := c.pinned(c.in("a")[0]), c.in("c")[0]
	must(t, db.Drain(bounded(t), leaver.ID()))
	awaitLeaving(t, db, leaver.ID())
	c.retire(leaver)
	if c.total(steps, standingIn) == 0 {
		t.Errorf("the drain found no stand-in")
	}
}

// Three servers have nowhere to drain to, so the drain lasts until a fourth is added.
func TestOnlyAnInterruptStopsADrain(t *testing.T) {
	t.Parallel()
	for second, want := range map[syscall.Signal]int{syscall.SIGTERM: 0, syscall.SIGINT: 1} {
		c := start(t, cluster.Options{Shards: 8})
		leaver, db := c.in("c")[0], c.pinned(c.in("a")[0])
		id := leaver.ID()
		leaver.Signal(syscall.SIGTERM)
		awaitLeaving(t, db, id)
		leaver.Signal(second)
		if second == syscall.SIGTERM {
			c.add("c")
		}
		if c.awaitExit(leaver); leaver.Process().ExitCode() != want {
			t.Errorf("after the signal %q, it ended with %d:\n%s", second, leaver.Process().ExitCode(), leaver.LogTail())
		}
	}
}

func awaitLeaving(t *testing.T, db *client.Client, id string) {
	eventually(t, "the drain to begin", func() error {
		status, err := db.Status(bounded(t))
		if row, _ := client.FindServer(status, id); err == nil && row.State != api.Leaving {
			err = fmt.Errorf("it is %s", row.State)
		}
		return err
	})
}

// The leaver has no successor, so the command follows its drain until it is interrupted.
func TestAnInterruptedDrainCommandSaysToKeepTheDisk(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	cmd := exec.CommandContext(bounded(t), clustertest.Binary(t), "drain", c.Servers()[0].ID(), "--addr", c.Servers()[1].Address, "--timeout", "30s")
	stderr, err := cmd.StderrPipe()
	must(t, err)
	must(t, cmd.Start())
	said, signalled := "", false
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if said += lines.Text() + "\n"; !signalled && strings.Contains(said, "handed over") {
			signalled = true
			must(t, cmd.Process.Signal(syscall.SIGTERM))
		}
	}
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != 6 || !strings.Contains(said, "stopped following") {
		t.Errorf("it exited with %d:\n%s", cmd.ProcessState.ExitCode(), said)
	}
}
