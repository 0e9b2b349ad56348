package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

func TestAFollowerIsToldOfARestoreThatItSleptThrough(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, backup := c.bankClient("a"), filepath.Join(t.TempDir(), "backup")
	const size, length = 200 << 10, 30 // more than a client keeps, so the sleeper drops its subscription
	fill(t, db, "l", 1, 1, size)
	c.operate(0, "backup", backup)
	for range 2 { // the second time, both logs come from the backup
		c.operate(0, "restore", backup, "--existing", "overwrite")
		sleeper := follow(t, c.bankClient("b"), "l", 0).yields(1, 1, size)
		fill(t, db, "l", 2, length, size)
		follow(t, c.bankClient("b"), "l", 0).yields(1, length, size)

		c.operate(0, "restore", backup, "--existing", "overwrite")
		fill(t, db, "l", 2, length+1, 1)
		e, err, _ := sleeper.next()
		for err == nil && len(e.Value) == size {
			e, err, _ = sleeper.next()
		}
		if !errors.Is(err, client.ErrLogGone) {
			t.Fatalf("it went from the old log to entry %d of the restored one: %v", e.Number, err)
		}
	}
}

func TestARestoreBringsBackALogThatHasJustBeenDeleted(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, backup := c.bankClient("a"), filepath.Join(t.TempDir(), "backup")
	log := strings.Repeat("n", 900) // which is slow to sweep
	const length = 2000
	fill(t, db, log, 1, length, 1)
	c.operate(0, "backup", backup)
	must(t, db.DeleteLog(bounded(t), log))
	c.operate(0, "restore", backup, "--existing", "keep", "--allow-lower-versions")
	if page, err := db.ReadLog(bounded(t), log, 0, 1); err != nil || page.Last != length {
		t.Fatalf("the log ends at %d: %v", page.Last, err)
	}
	follow(t, db, log, 0).yields(1, length, 1)
}

func TestABackupTearsNoObjectFromItsNewLog(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, ctx, backup := c.bankClient("a"), bounded(t), filepath.Join(t.TempDir(), "backup")
	var made atomic.Int64
	var taken atomic.Bool
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for !taken.Load() && made.Load() < 1000 {
				name := fmt.Sprintf("{%d}", 1e6-made.Add(1))
				if _, err := db.Commit(ctx, client.Put(name, nil), client.AppendEntry(name, nil)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	follow(t, db, "{999999}", 0).next()
	c.operate(0, "backup", backup)
	taken.Store(true)
	writers.Wait()

	other := start(t, cluster.Options{Shards: 2})
	other.operate(0, "restore", backup, "--allow-lower-versions")
	db = other.bankClient("a")
	objects := 0
	for _, err := range db.List(ctx, "") {
		must(t, err)
		objects++
	}
	if logs, err := db.ListLogs(ctx, ""); err != nil || len(logs) != objects || objects == 0 {
		t.Errorf("the backup has %d objects and %d logs: %v", objects, len(logs), err)
	}
}

// The release before would restore the objects that come before the first log, and then fail.
func TestOnlyABackupWithLogsIsInTheNewFormat(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	for i, want := range []string{`"format": 3`, `"format": 4`} {
		backup := filepath.Join(t.TempDir(), "backup")
		c.operate(0, "backup", backup)
		if manifest, err := os.ReadFile(backup + "/manifest.json"); !strings.Contains(string(manifest), want) {
			t.Errorf("in place of %s: %s, %v", want, manifest, err)
		}
		fill(t, c.bankClient("a"), fmt.Sprint(i), 1, 1, 1)
	}
}

func TestAnOrdinaryTokenBacksUpALongLog(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, Secure: true})
	c.createBank()
	ca := filepath.Join(c.Credentials(), "ca.pem")
	admin := dial(t, c.Target(), client.WithCAFile(ca), client.WithTokenFile(filepath.Join(c.Credentials(), "admin.token")))
	for range 60 {
		_, err := admin.Space("bank").Commit(bounded(t), slices.Repeat([]client.Step{client.AppendEntry("l", nil)}, 200)...)
		must(t, err)
	}
	token, _ := theseus(t, "", "credentials", "token", c.Credentials(), "--subject", "backup", "--space", "bank", "--read", "", "--limit", "requests_per_s=300")
	out, code := theseus(t, "", "backup", filepath.Join(t.TempDir(), "backup"), "--space", "bank", "--wait", "10s", "--addr", c.Target(), "--ca", ca, "--token", strings.TrimSpace(token))
	if code != 0 || !strings.Contains(out, "12,001 objects") {
		t.Errorf("it ended with %d: %s", code, out)
	}
}

func TestABackupPassesOverEntriesThatHaveExpired(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db := c.bankClient("a")
	for i, ttl := range []time.Duration{0, time.Second, 0, time.Second} {
		must(t, db.Retain(bounded(t), "l", client.Retention{TTL: ttl}))
		fill(t, db, "l", int64(2*i+1), int64(2*i+2), 1)
	}
	eventually(t, "the expiry", func() error {
		records, err := recordsOf(t, db, "l")
		if err == nil && len(records) > 5 {
			return client.ErrUnavailable
		}
		return err
	})
	m, err := backup.Take(bounded(t), c.pinned(c.Servers()[0]), filepath.Join(t.TempDir(), "backup"), "", restoreOptions)
	if err != nil || m.Objects != 5 {
		t.Errorf("the backup has %d records, in place of a head and four entries: %v", m.Objects, err)
	}
}
