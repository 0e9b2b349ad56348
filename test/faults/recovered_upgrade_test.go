package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// lastWithoutEras is the last release whose copies didn't record their recoveries.
const lastWithoutEras = "a7246072"

func buildRelease(t *testing.T, commit string) string {
	folder := t.TempDir()
	build := exec.Command("sh", "-ec", `git archive "$0" | tar -x -C "$1"; go build -C "$1" -trimpath -o theseus ./cmd/theseus`, commit, folder)
	build.Dir = "../.."
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(folder, "theseus")
}

// The older release makes a recovery, which gives up a put. Its disks then go through an upgrade, and a second recovery.
func TestDisksThatAnOlderReleaseRecoveredOpenWhole(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	program, older := filepath.Join(t.TempDir(), "theseus"), buildRelease(t, lastWithoutEras)
	install := func(binary string) {
		must(t, os.RemoveAll(program))
		must(t, os.Symlink(binary, program))
	}
	install(older)
	c := start(t, cluster.Options{Binary: program, Shards: 1})
	returner, dead, member := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	set := func(to string) {
		_, err := c.pinned(returner).Put(bounded(t), "counter", []byte(to))
		must(t, err)
	}
	countTo := func(want int64) {
		t.Helper()
		count, err := c.pinned(member).Add(bounded(t), "counter", 1)
		if must(t, err); count != want {
			t.Fatalf("an add makes the counter %d, not %d", count, want)
		}
	}
	set("1")
	c.awaitEqualCopies([]string{"counter"})
	lost := []string{returner.ID(), dead.ID()}
	c.syncAllBut(dead)
	member.Kill()
	set("100")
	returner.Kill()
	must(t, dead.Remove())
	c.boot(member)
	next := []*cluster.Server{c.add("a"), c.add("b")}
	c.acceptLossOf(member, lost...)
	c.settle()
	countTo(2)

	member.Kill()
	install(clustertest.Binary(t))
	_ = member.Start(bounded(t)) // it may have exited already
	if c.awaitExit(member); !strings.Contains(member.LogTail(), "no wire version in common") {
		t.Fatalf("the older servers have not refused the newer one\n%s", member.LogTail())
	}
	next[0].Kill()
	next[1].Kill()
	c.boot(member, next[0], next[1], returner)
	c.settle()
	countTo(3)
	awaitSavedAmount(t, c.pinned(member), 100)
	c.retire(returner)
	c.settle()

	c.awaitEqualCopies([]string{"counter"})
	lost = []string{next[0].ID(), next[1].ID()}
	next[0].Kill()
	next[1].Kill()
	c.add("a")
	c.acceptLossOf(member, lost...)
	countTo(4)
}
