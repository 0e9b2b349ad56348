package faults

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

// The disks of each older release open whole, and it refuses them once this one has served from them.
func TestAnOlderReleaseRefusesUpgradedDisks(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	for _, release := range []string{"c008a149", "a7246072", "5a4d3dc6", "f84ebdee"} {
		t.Run(release, func(t *testing.T) { upgradeAndGoBack(t, buildRelease(t, release), release == "c008a149") })
	}
}

// Such servers would serve the half of a transaction, and take no large value beside a mark.
func TestARestoreRefusesServersThatCannotCloseAPlace(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	b, to := placeAndOlderServers(t)
	outcome, err := b.Restore(bounded(t), to, backup.Refuse, restoreOptions)
	if err == nil || !strings.Contains(err.Error(), "restore with that release's program") || outcome.Written > 0 || len(outcome.Created) > 0 {
		t.Errorf("the restore ends with %+v: %v", outcome, err)
	}
}

func TestARestoreThatMayNotSeeTheStatusRefusesThemToo(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	b, to := placeAndOlderServers(t)
	_, err := to.CreateSpace(bounded(t), client.SpaceInfo{Name: "game", Shards: 1, Transactions: true})
	must(t, err)
	outcome, err := b.Restore(bounded(t), deniedStatus{to}, backup.Refuse, restoreOptions)
	if err == nil || !strings.Contains(err.Error(), "use a token that may see it") || outcome.Written > 0 {
		t.Errorf("the restore ends with %+v: %v", outcome, err)
	}

	current := startGameSpace(t)
	if outcome, err := b.Restore(bounded(t), deniedStatus{current.db}, backup.Refuse, restoreOptions); err != nil || outcome.Written != 2 {
		t.Errorf("into servers of this release, it ends with %+v: %v", outcome, err)
	}
}

// deniedStatus is a client whose token may not see the status.
type deniedStatus struct{ *client.Client }

func (deniedStatus) Status(context.Context) (client.Status, error) {
	return client.Status{}, client.ErrDenied
}

func placeAndOlderServers(t *testing.T) (*backup.Backup, *client.Client) {
	older := start(t, cluster.Options{Binary: buildRelease(t, "a7246072"), Shards: 1})
	from := startGameSpace(t)
	from.commit(client.Put("{bank}/debit", nil), client.Put("{bank}/credit", nil))
	return backedUp(t, from.db), dial(t, older.Target())
}

func upgradeAndGoBack(t *testing.T, older string, beforeSpaces bool) {
	program := filepath.Join(t.TempDir(), "theseus")
	must(t, os.Symlink(older, program))
	c := start(t, cluster.Options{Binary: program, Shards: 4})
	servers := c.Servers()
	install := func(binary string) {
		for _, s := range servers {
			s.Kill()
		}
		must(t, errors.Join(os.Remove(program), os.Symlink(binary, program)))
	}
	countTo := func(want int64) {
		t.Helper()
		count, err := c.pinned(servers[0]).Add(bounded(t), "counter", 1)
		if must(t, err); count != want {
			t.Fatalf("an add makes the counter %d, not %d", count, want)
		}
	}
	countTo(1)
	id := servers[0].ID()

	install(clustertest.Binary(t))
	c.boot(servers...)
	c.settle()
	said, err := exec.CommandContext(bounded(t), older, "get", "counter", "--addr", c.Target()).CombinedOutput()
	if refused := err != nil && strings.Contains(string(said), "upgrade it"); refused != beforeSpaces || err != nil && !refused {
		t.Errorf("the older release's get: %v, %s", err, said)
	}
	if countTo(2); servers[0].ID() != id {
		t.Fatal("the upgrade has cost a disk")
	}
	eventually(t, "every disk to have the new format", func() error {
		for _, s := range servers {
			if b, err := os.ReadFile(filepath.Join(s.DataDir, "theseus.id")); err != nil || strings.Contains(string(b), "format 5\n") {
				return errors.Join(err, errors.New(string(b)))
			}
		}
		return nil
	})

	install(older)
	for _, s := range servers {
		before := filesIn(t, s.DataDir)
		_ = s.Start(bounded(t)) // it may have exited already
		c.awaitExit(s)
		if code := s.Process().ExitCode(); code != 1 || !strings.Contains(s.LogTail(), "disk format that this build can't read") {
			t.Fatalf("the older release has exited with status %d\n%s", code, s.LogTail())
		}
		if !maps.Equal(before, filesIn(t, s.DataDir)) {
			t.Error("the older release has changed the disk")
		}
	}

	install(clustertest.Binary(t))
	c.boot(servers...)
	c.settle()
	countTo(3)
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var b []byte
			b, err = os.ReadFile(path)
			files[path] = string(b)
		}
		return err
	}))
	return files
}
