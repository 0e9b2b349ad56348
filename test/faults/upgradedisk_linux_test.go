package faults

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// unwitness leaves of a stopped server's memory what a build without witnesses would: a vote file of format 1.
func unwitness(t *testing.T, dir string, s *cluster.Server) {
	files, _ := filepath.Glob(filepath.Join(dir, "*"+s.ID()+"*"))
	if len(files) != 2 {
		t.Fatalf("the server has left %v", files)
	}
	for _, file := range files {
		if strings.Contains(filepath.Base(file), "witness") {
			must(t, os.Remove(file))
			continue
		}
		b, err := os.ReadFile(file)
		must(t, err)
		binary.NativeEndian.PutUint64(b, 1)
		must(t, os.WriteFile(file, b, 0o600))
	}
}

// upgradeBesideADeadObserver has a write reach two members, some time after a snapshot of one. Both are killed.
// That one starts as if it had just been upgraded, beside the member that missed the write.
func upgradeBesideADeadObserver(t *testing.T, age time.Duration, rollBack bool, flags ...string) (c testCluster, observer, laggard *cluster.Server) {
	t.Parallel()
	dir := t.TempDir()
	c = start(t, cluster.Options{Shards: 1, RTT: nearRegions, Flags: flags, Env: []string{"RUNTIME_DIRECTORY=" + dir}})
	observer, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	c.putKeyAt(observer, "old")
	c.awaitEqualCopies([]string{"k"})
	time.Sleep(2500 * time.Millisecond) // so that each disk has its peers' addresses
	laggard.Kill()
	c.putKeyAt(suspect, "old")
	must(t, suspect.Snapshot())
	time.Sleep(age)
	c.putKeyAt(suspect, "new")
	observer.Kill()
	suspect.Kill()
	if unwitness(t, dir, suspect); rollBack {
		must(t, suspect.Rollback())
	}
	c.boot(suspect, laggard)
	return c, observer, laggard
}

func TestAnUpgradeDoesNotProveAnOldDisk(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c, observer, laggard := upgradeBesideADeadObserver(t, 2*timing.BoundLead+3*time.Second, true, "--upgrade-trusts-disk")
	c.requireKeyUnavailable(laggard)
	c.boot(observer)
	c.awaitKey(laggard, "new")
}

func TestAnUpgradedServerServesBesideADeadOne(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c, _, laggard := upgradeBesideADeadObserver(t, 0, false, "--upgrade-trusts-disk")
	c.awaitKey(laggard, "new")
}

func TestAnUpgradeDoesNotProveADiskOfAMomentBefore(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c, observer, laggard := upgradeBesideADeadObserver(t, 0, true)
	c.requireKeyUnavailable(laggard)
	c.boot(observer)
	c.awaitKey(laggard, "new")
}

// The witness is from before a downgrade, and so is the disk. The write in between is in neither.
func TestAWitnessFromBeforeADowngradeProvesNoDisk(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	dir := t.TempDir()
	c := start(t, cluster.Options{Shards: 1, RTT: nearRegions, Env: []string{"RUNTIME_DIRECTORY=" + dir}})
	observer, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	c.putKeyAt(observer, "old")
	c.awaitEqualCopies([]string{"k"})
	time.Sleep(2500 * time.Millisecond) // so that each disk has its peers' addresses
	laggard.Kill()
	suspect.Kill()
	must(t, suspect.Snapshot())
	files, _ := filepath.Glob(filepath.Join(dir, "*witness*"+suspect.ID()+"*"))
	witness, err := os.ReadFile(files[0])
	must(t, err)
	c.boot(suspect)
	c.awaitKey(suspect, "old")
	c.putKeyAt(suspect, "new")
	observer.Kill()
	suspect.Kill()
	unwitness(t, dir, suspect)
	must(t, os.WriteFile(files[0], witness, 0o600))
	must(t, suspect.Rollback())
	c.boot(suspect, laggard)
	c.requireKeyUnavailable(laggard)
	c.boot(observer)
	c.awaitKey(laggard, "new")
}

// A server's folder is copied, and it confirms a write from the copy. Then it is started in the old
// folder, which the witness of that path still vouches for, beside a member that has missed the write.
func TestAFolderThatWasLeftBehindGetsNoVote(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1, RTT: nearRegions, Env: []string{"RUNTIME_DIRECTORY=" + t.TempDir()}})
	observer, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	c.putKeyAt(observer, "old")
	c.awaitEqualCopies([]string{"k"})
	time.Sleep(2500 * time.Millisecond) // so that each disk has its peers' addresses
	suspect.Kill()
	left, moved := suspect.DataDir, suspect.DataDir+"-moved"
	must(t, suspect.CopyDisk(moved))
	suspect.DataDir = moved
	c.boot(suspect)
	must(t, c.WaitAllSettled(t.Context()))
	laggard.Kill()
	c.awaitKey(suspect, "old")
	c.putKeyAt(suspect, "new")
	observer.Kill()
	suspect.Kill()
	suspect.DataDir = left
	c.boot(suspect, laggard)
	c.requireKeyUnavailable(laggard)
	c.boot(observer)
	c.awaitKey(laggard, "new")
}
