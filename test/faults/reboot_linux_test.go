package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// threeToReboot is three servers that have "k" = "old", and a way to kill some as a reboot would.
func threeToReboot(t *testing.T, shards int) (c testCluster, reboot func(...*cluster.Server)) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	dir := t.TempDir()
	c = start(t, cluster.Options{Shards: shards, RTT: nearRegions, Env: []string{"RUNTIME_DIRECTORY=" + dir}})
	c.putKeyAt(c.Servers()[0], "old")
	c.awaitEqualCopies([]string{"k"})
	time.Sleep(2500 * time.Millisecond) // so that each disk has its peers' addresses
	return c, func(servers ...*cluster.Server) {
		for _, s := range servers {
			s.Kill()
			files, _ := filepath.Glob(filepath.Join(dir, "*"+s.ID()+"*"))
			for _, file := range files {
				must(t, os.Remove(file))
			}
		}
	}
}

func (c testCluster) putKeyAt(s *cluster.Server, value string) {
	eventually(c.t, "the put", func() error { _, err := c.pinned(s).Put(bounded(c.t), "k", []byte(value)); return err })
}

func (c testCluster) readKeyAt(s *cluster.Server) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 500*time.Millisecond)
	defer cancel()
	db := c.pinned(s)
	defer db.Close()
	o, err := db.Get(ctx, "k")
	return string(o.Value), err
}

func (c testCluster) awaitKey(s *cluster.Server, want string) time.Duration {
	return eventually(c.t, "a read", func() error {
		got, err := c.readKeyAt(s)
		if err == nil && got != want {
			c.t.Fatalf("read %q, not %q", got, want)
		}
		return err
	})
}

func (c testCluster) requireKeyUnavailable(s *cluster.Server) {
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(50 * time.Millisecond) {
		if got, err := c.readKeyAt(s); err == nil {
			c.t.Fatalf("read %q", got)
		}
	}
}

func (c testCluster) awaitCaughtUp(servers ...*cluster.Server) time.Duration {
	return eventually(c.t, "every copy to vote", func() error {
		for _, s := range servers {
			if log, _ := os.ReadFile(s.Log); !bytes.Contains(log, []byte("every copy has caught up")) {
				return fmt.Errorf("%s is still catching up", s.Name)
			}
		}
		return nil
	})
}

func TestAKilledProcessServesBesideADeadServer(t *testing.T) {
	c, reboot := threeToReboot(t, 8)
	dead, killed, other := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	reboot(killed) // a disk that has caught up is proven again
	c.boot(killed)
	c.awaitCaughtUp(killed)
	dead.Kill()
	for range 3 {
		killed.Kill()
		c.boot(killed)
	}
	c.awaitKey(other, "old")
}

func TestAWholeClusterReboots(t *testing.T) {
	c, reboot := threeToReboot(t, 2048)
	reboot(c.Servers()...)
	c.boot(c.Servers()...)
	t.Log("every copy voted after", c.awaitCaughtUp(c.Servers()...))
	c.awaitKey(c.Servers()[0], "old")
}

// From its second start on, an old disk matches its vote file.
func TestASecondStartDoesNotProveAnOldDisk(t *testing.T) {
	c, reboot := threeToReboot(t, 8)
	observer, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	laggard.Kill()
	must(t, suspect.Snapshot())
	c.putKeyAt(suspect, "new")
	observer.Kill()
	reboot(suspect)
	must(t, suspect.Rollback())
	c.boot(suspect, laggard)
	time.Sleep(3 * time.Second)
	suspect.Kill()
	c.boot(suspect)
	c.requireKeyUnavailable(laggard)
	c.boot(observer)
	c.awaitKey(laggard, "new")
}

// The old disk's machine has not rebooted, and the only peer that knows better is paused.
func TestAnOldDiskOutwaitsAPausedPeer(t *testing.T) {
	c, _ := threeToReboot(t, 1)
	observer, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	laggard.Kill()
	must(t, suspect.Snapshot())
	c.putKeyAt(suspect, "new")
	suspect.Kill()
	must(t, suspect.Rollback())
	observer.Pause()
	c.boot(laggard, suspect)
	c.add(observer.Region)
	c.requireKeyUnavailable(laggard)
	observer.Resume()
	c.settle()
	c.awaitKey(laggard, "new")
}

// A disk loses its last write in a power cut, and no ledger knows of that write either.
func TestAnOldDiskCatchesUpBeforeAnyRead(t *testing.T) {
	c, reboot := threeToReboot(t, 512)
	observer, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	laggard.Kill()
	must(t, suspect.Snapshot())
	c.putKeyAt(observer, "new")
	reboot(observer, suspect, laggard)
	must(t, suspect.Rollback())
	c.boot(laggard, suspect)
	c.requireKeyUnavailable(laggard)
	c.boot(observer)
	for range 20 {
		c.awaitKey(laggard, "new")
	}
}

// The last commit of a killed server looks torn, because a bit of its value has flipped.
func TestADamagedLastCommitIsNotTakenForTorn(t *testing.T) {
	c, _ := threeToReboot(t, 8)
	damaged, sound, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	id, value := damaged.ID(), ""
	laggard.Kill()
	eventually(t, "a value to be in the last commit", func() error {
		value = strings.Repeat(rand.Text(), 1000)
		c.putKeyAt(damaged, value)
		damaged.Kill()
		files, _ := filepath.Glob(filepath.Join(damaged.DataDir, "theseus.db", segments))
		for _, file := range files {
			b, err := os.ReadFile(file)
			must(t, err)
			if at := bytes.Index(b, []byte(value)); at >= 0 && !bytes.Contains(b[at:], b[:8]) { // each commit begins as the file does
				b[at+len(value)/2] ^= 1
				return os.WriteFile(file, withoutParity(b), 0o600)
			}
		}
		c.boot(damaged)
		return fmt.Errorf("another commit has followed")
	})
	sound.Kill()
	c.boot(damaged, laggard)
	c.requireKeyUnavailable(laggard)
	c.boot(sound)
	if c.awaitKey(laggard, value); damaged.ID() != id {
		t.Error("one damaged value has cost the disk")
	}
}

// awaitWaitFor waits until a server's status says that another can't catch up without a third.
func (c testCluster) awaitWaitFor(asked, waiter *cluster.Server, awaited string) {
	eventually(c.t, "status to show the wait", func() error {
		st, err := asked.Status(bounded(c.t))
		dead := slices.ContainsFunc(st.Servers, func(s client.ServerStatus) bool { return s.ID == awaited && s.Address == "" })
		if w := st.WaitOf(waiter.ID()); err != nil || !dead || !slices.Equal(w.For, []string{awaited}) || len(st.Lost) != st.Shards {
			return fmt.Errorf("%+v, %v", st, err)
		}
		return nil
	})
}

func TestARebootBesideADeadServerWaitsForAnOperator(t *testing.T) {
	c, reboot := threeToReboot(t, 8)
	dead, rebooted, other := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	reboot(dead, rebooted)
	c.boot(rebooted)
	c.requireKeyUnavailable(other)
	c.awaitWaitFor(other, rebooted, dead.ID())
	run := func(args ...string) (string, error) {
		out, err := exec.Command(clustertest.Binary(t), append(args, "--addr", other.Address)...).CombinedOutput()
		return string(out), err
	}
	command := "theseus recover --accept-data-loss " + dead.ID()
	eventually(t, "the command to be named", func() error {
		status, _ := run("status")
		advice, _ := run("recover")
		log, _ := os.ReadFile(rebooted.Log)
		for _, text := range []string{status, advice, string(log)} {
			if !strings.Contains(text, command) {
				return fmt.Errorf("it is not in:\n%s", text)
			}
		}
		if copies := c.metric(rebooted, "theseus_copies_awaiting_members"); copies != 8 {
			return fmt.Errorf("the alert's metric is %v", copies)
		}
		t.Log(status, advice)
		return nil
	})
	if out, err := run(strings.Fields(command)[1:]...); err != nil {
		t.Fatal(out, err)
	}
	c.awaitKey(rebooted, "old")
}

// forgottenButSetAside has one disk forget a write, and wait for the other that had it, which has been set aside.
func forgottenButSetAside(t *testing.T) (c testCluster, laggard *cluster.Server, lost string) {
	c, reboot := threeToReboot(t, 1)
	damaged, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	lost = damaged.ID()
	laggard.Kill()
	must(t, suspect.Snapshot())
	c.putKeyAt(suspect, "new")
	reboot(damaged, suspect)
	must(t, suspect.Rollback())
	must(t, damage(func(b []byte) []byte { return b[:0] }, checkpoints)(damaged))
	c.boot(laggard, suspect, damaged)
	c.awaitWaitFor(laggard, suspect, lost)
	return c, laggard, lost
}

// The command that ends the wait finds the write on the set-aside disk.
func TestEndingAWaitKeepsWhatASetAsideDiskHas(t *testing.T) {
	c, laggard, lost := forgottenButSetAside(t)
	eventually(t, "the recovery", func() error {
		_, err := c.pinned(laggard).Recover(bounded(t), []string{lost})
		return err
	})
	c.awaitKey(laggard, "new")
}

// Two old disks are a minority of five. Each can hear three others, none of which has the write.
func TestTwoOldDisksDoNotVouchForEachOther(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Servers: 5, Replicas: 5, Shards: 1, RTT: nearRegions})
	observer, old, laggards := c.Servers()[0], c.Servers()[1:3], c.Servers()[3:]
	c.putKeyAt(observer, "old")
	c.awaitEqualCopies([]string{"k"})
	time.Sleep(2500 * time.Millisecond)
	for i := range 2 {
		laggards[i].Kill()
	}
	time.Sleep(2500 * time.Millisecond)
	for _, s := range old {
		s.Pause()
	}
	for _, s := range old {
		must(t, s.Snapshot())
	}
	for _, s := range old {
		s.Resume()
	}
	c.putKeyAt(observer, "new")
	c.killAll()
	for _, s := range old {
		must(t, s.Rollback())
	}
	c.boot(c.Servers()[1:]...)
	c.requireKeyUnavailable(laggards[0])
	c.boot(observer)
	c.awaitKey(laggards[0], "new")
}

func TestAnOnlyHeirThatRebootsWaitsForItsOperator(t *testing.T) { rebootAnOnlyHeir(t, true) }

func TestAnOnlyHeirThatRebootsIsRecoveredAlone(t *testing.T) { rebootAnOnlyHeir(t, false) }

func rebootAnOnlyHeir(t *testing.T, anotherJoins bool) {
	c, reboot := threeToReboot(t, 8)
	heir, dead := c.Servers()[0], c.Servers()[1:]
	lost := []string{dead[0].ID(), dead[1].ID()}
	reboot(dead...)
	eventually(t, "the recovery", func() error { _, err := c.pinned(heir).Recover(bounded(t), lost); return err })
	c.putKeyAt(heir, "new")
	reboot(heir)
	c.boot(heir)
	if anotherJoins {
		_, err := c.AddSpec(bounded(t), cluster.Spec{Region: "b"})
		must(t, err)
	}
	command := "theseus recover --accept-data-loss " + heir.ID()
	eventually(t, "the command to be named", func() error {
		for _, verb := range []string{"status", "recover"} {
			if out, _ := theseus(t, "", verb, "--addr", heir.Address); !strings.Contains(out, command) {
				return fmt.Errorf("it is not in:\n%s", out)
			}
		}
		return nil
	})
	c.requireKeyUnavailable(heir)
	eventually(t, "the second recovery", func() error {
		if out, code := theseus(t, "", append(strings.Fields(command)[1:], "--addr", heir.Address)...); code != 0 {
			return fmt.Errorf("it exits %d: %s", code, out)
		}
		return nil
	})
	c.awaitKey(heir, "new")
}

// The heir's disk goes back to before its shards grew, and is recovered while the later members are down.
func TestLaterMembersServeNothingBesideARecoveredOnlyHeir(t *testing.T) { rollBackAnOnlyHeir(t, false) }

// The last to return has a seat in a space that the heir has forgotten, and hears of the recovery from the other.
func TestALaterMemberThatHearsSecondHandAdmitsTheHeir(t *testing.T) { rollBackAnOnlyHeir(t, true) }

// The snapshot is from before another recovery, which the later members follow.
func TestFollowersOfAForgottenRecoveryUndoNothing(t *testing.T) {
	c, heir, later := recoverAnOldOnlyHeir(t, true, false)
	id := heir.ID()
	c.boot(later...)
	for _, s := range later {
		c.awaitHalted(s, heir)
		c.requireKeyUnavailable(s)
	}
	c.awaitKey(heir, "new")
	if out, code := theseus(t, "", "status", "--addr", heir.Address); !strings.Contains(out, "follow another recovery") {
		t.Errorf("the heir's status exits %d: %s", code, out)
	}
	c.giveWay(later...)
	c.settle()
	for _, s := range later {
		c.awaitKey(s, "new")
	}
	if heir.ID() != id {
		t.Error("the heir has set its disk aside")
	}
}

// recoverAnOldOnlyHeir leaves the later members down, and the heir with a value that they lack.
func recoverAnOldOnlyHeir(t *testing.T, forgetsARecovery, forgetsASpace bool) (_ testCluster, heir *cluster.Server, later []*cluster.Server) {
	c, reboot := threeToReboot(t, 2)
	heir, dead := c.Servers()[0], c.Servers()[1:]
	recoverWithout := func(lost ...string) {
		eventually(t, "a recovery", func() error { _, err := c.pinned(heir).Recover(bounded(t), lost); return err })
	}
	id, lost := heir.ID(), []string{dead[0].ID(), dead[1].ID()}
	reboot(dead...)
	recoverWithout(lost...)
	c.putKeyAt(heir, "first")
	heir.Pause()
	must(t, heir.Snapshot())
	heir.Resume()
	if forgetsARecovery {
		reboot(heir)
		c.boot(heir)
		recoverWithout(id)
	}
	later = []*cluster.Server{c.add("b"), c.add("c")}
	c.settle()
	if forgetsASpace {
		c.createBank()
	}
	c.putKeyAt(heir, "given up")
	for _, s := range later {
		c.awaitMember(s, "k", s.ID())
	}
	time.Sleep(2 * timing.SaveLedger) // so that they remember how far the heir had got
	for _, s := range later {
		s.Kill()
	}
	reboot(heir)
	must(t, heir.Rollback())
	c.boot(heir)
	recoverWithout(id)
	c.putKeyAt(heir, "new")
	return c, heir, later
}

func rollBackAnOnlyHeir(t *testing.T, secondHand bool) {
	c, heir, later := recoverAnOldOnlyHeir(t, false, secondHand)
	id := heir.ID()
	c.boot(later[0])
	if secondHand {
		c.awaitKey(later[0], "new")
		heir.Pause()
	}
	c.boot(later[1])
	if secondHand {
		time.Sleep(time.Second)
		heir.Resume()
	}
	for _, s := range later {
		c.awaitKey(s, "new")
	}
	if heir.ID() != id {
		t.Error("the heir has set its disk aside")
	}
}
