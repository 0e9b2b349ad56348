package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// bankClient is a default client, which keeps the order of its calls.
func (c testCluster) bankClient(region string) *client.Client {
	db, err := client.Dial(bounded(c.t), c.Target(), client.WithRegion(region))
	must(c.t, err)
	c.t.Cleanup(func() { db.Close() })
	return db.Space("bank")
}

func numbered(n int64, size int) []byte { return fmt.Appendf(nil, "%0*d", size, n) }

// fill appends the entries from first to last without waiting for each, and requires that they get those numbers.
func fill(t *testing.T, db *client.Client, log string, first, last int64, size int) {
	t.Helper()
	var calls sync.WaitGroup
	ctx := bounded(t)
	for n := first; n <= last; n++ {
		calls.Add(1)
		client.Go(ctx, func(ctx context.Context) {
			defer calls.Done()
			if got, err := db.Append(ctx, log, numbered(n, size)); err != nil || got != n {
				t.Errorf("append %d to %s: %d, %v", n, log, got, err)
			}
		})
	}
	if calls.Wait(); t.Failed() {
		t.FailNow()
	}
}

type logCursor struct {
	t    *testing.T
	next func() (client.Entry, error, bool)
}

func follow(t *testing.T, db *client.Client, log string, after int64) logCursor {
	next, stop := iter.Pull2(db.Follow(bounded(t), log, after))
	t.Cleanup(stop)
	return logCursor{t, next}
}

func (c logCursor) yields(first, last int64, size int) logCursor {
	c.t.Helper()
	for n := first; n <= last; n++ {
		if e, err, _ := c.next(); err != nil || e.Number != n || !bytes.Equal(e.Value, numbered(n, size)) {
			c.t.Fatalf("in place of entry %d: %d, %.40q, %v", n, e.Number, e.Value, err)
		}
	}
	return c
}

func (c logCursor) isTrimmedTo(next int64) {
	c.t.Helper()
	e, err, _ := c.next()
	if trimmed, ok := errors.AsType[*client.TrimmedError](err); !ok || trimmed.Next != next || !errors.Is(err, client.ErrTrimmed) {
		c.t.Fatalf("in place of a trim up to %d: entry %d, %v", next, e.Number, err)
	}
}

// recordsOf reads the place of a log as a backup does.
func recordsOf(t *testing.T, db *client.Client, log string) (map[string]client.Object, error) {
	return db.SnapshotPlace(api.WithLogs(bounded(t)), space.PlaceOf(logs.HeadName(log)), "")
}

// awaitRecords waits until the logs of a place take so many names.
func awaitRecords(t *testing.T, db *client.Client, place string, want int) {
	t.Helper()
	eventually(t, "the sweep", func() error {
		all, err := recordsOf(t, db, place)
		n := 0
		for name := range all {
			if logs.IsRecord(name) {
				n++
			}
		}
		if err != nil || n != want {
			return fmt.Errorf("%d records and not %d: %v", n, want, err)
		}
		return nil
	})
}

func TestALongLogLeavesItsPlaceAloneAndIsSweptWhole(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, ctx := c.bankClient("a"), bounded(t)
	const log, length = "{r}/chat", 12_000 // more than a watched place can hold
	_, err := db.Put(ctx, log, []byte("an object"))
	must(t, err)
	fill(t, db, log, 1, length, 8)
	place, err := db.GetPlace(ctx, "{r}")
	must(t, err)
	all, err := db.SnapshotPlace(ctx, "{r}", "")
	must(t, err)
	page, err := db.ListPage(ctx, "", "", 0)
	must(t, err)
	if len(place) != 1 || len(all) != 1 || len(page.Names) != 1 || string(place[log].Value) != "an object" {
		t.Errorf("the place has %d objects, its snapshot %d and the listing %d", len(place), len(all), len(page.Names))
	}
	must(t, db.Delete(ctx, log))
	follow(t, db, log, 0).yields(1, length, 8)

	must(t, db.Retain(ctx, log, client.Retention{Keep: 3}))
	fill(t, db, log, length+1, length+1, 8)
	c.killAll() // the sweep has just begun
	c.boot(c.Servers()...)
	follow(t, db, log, 5).isTrimmedTo(length - 1)
	follow(t, db, log, client.Oldest).yields(length-1, length+1, 8)
	awaitRecords(t, db, "{r}", 1+3)
}

func TestALogIsTrimmedAndDeleted(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.operate(0, "space", "create", "bank", "--shards", "8", "--transactions")
	db, reader, ctx := c.bankClient("a"), c.bankClient("c"), bounded(t)
	for _, log := range []string{"{r}/chat", "untagged", "a}b", "\xff" + strings.Repeat("n", 959)} {
		fill(t, db, log, 1, 1, 1)
		live := follow(t, reader, log, 0).yields(1, 1, 1)
		fill(t, db, log, 2, 10, 1)
		live.yields(2, 10, 1)
		if names, err := reader.ListLogs(ctx, ""); err != nil || !slices.Equal(names, []string{log}) {
			t.Errorf("the logs are %q, %v", names, err)
		}
		if page, err := reader.ReadLog(ctx, log, 3, 2); err != nil || page.Last != 10 || len(page.Entries) != 2 || page.Entries[1].Number != 5 {
			t.Errorf("a page: %v, %v", page, err)
		}
		must(t, db.Trim(ctx, log, 4))
		follow(t, reader, log, 3).isTrimmedTo(5)
		follow(t, reader, log, 4).yields(5, 10, 1)
		must(t, db.Trim(ctx, log, 1000))
		follow(t, reader, log, 0).isTrimmedTo(11)

		must(t, db.Retain(ctx, log, client.Retention{TTL: 50 * time.Millisecond}))
		fill(t, db, log, 11, 30, 1)
		must(t, db.Retain(ctx, log, client.Retention{}))
		awaitRecords(t, db, log, 1)
		follow(t, reader, log, 10).isTrimmedTo(31)
		fill(t, db, log, 31, 31, 1)
		follow(t, reader, log, 12).isTrimmedTo(31)
		live = follow(t, reader, log, client.Oldest).yields(31, 31, 1)

		steps := []client.Step{client.DeleteLog(log)}
		for n := range int64(40) {
			steps = append(steps, client.AppendEntry(log, numbered(n+1, 3)))
		}
		_, err := db.Commit(ctx, steps...)
		must(t, err)
		if e, err, _ := live.next(); !errors.Is(err, client.ErrLogGone) {
			t.Errorf("the follower of a deleted log got entry %d, %v", e.Number, err)
		}
		follow(t, reader, log, 0).yields(1, 40, 3)
		must(t, db.DeleteLog(ctx, log))
		awaitRecords(t, db, log, 0)
		if page, err := reader.ReadLog(ctx, log, client.Oldest, 0); err != nil || page.Last != 0 || page.Entries != nil {
			t.Errorf("a log that isn't there: %v, %v", page, err)
		}
	}
}

func TestBadCallsOnALogChangeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, ctx := c.bankClient("a"), bounded(t)
	appendTo := func(db *client.Client, log string, size int) error {
		_, err := db.Append(ctx, log, make([]byte, size))
		return err
	}
	firstOf := func(db *client.Client, after int64) error {
		_, err, _ := follow(t, db, "l", after).next()
		return err
	}
	_, record := db.Put(ctx, logs.HeadName("l"), logs.New(1).Encode())
	_, apart := db.Commit(ctx, client.Put("l", nil), client.AppendEntry("l", nil))
	for text, err := range map[string]error{
		"1 to 960 bytes":      appendTo(db, strings.Repeat("n", 961), 1),
		"not 0":               appendTo(db, "", 1),
		"zero byte":           appendTo(db, "a\x00b", 1),
		"262144 bytes":        appendTo(db, "l", 256<<10),
		"begins no {tag}":     appendTo(db, "a{b", 1),
		"numbers can't be":    db.Retain(ctx, "l", client.Retention{Keep: -1}),
		"a time to live is":   db.Retain(ctx, "l", client.Retention{TTL: -time.Second}),
		"not in one place":    apart,
		"no transactions":     appendTo(db.Space(""), "l", 1),
		"has no transactions": firstOf(db.Space(""), 0),
		"no such space":       firstOf(db.Space("none"), 0),
		"-1 for the oldest":   firstOf(db, -2),
		"can't be negative":   db.Trim(ctx, "l", -1),
		"are reserved":        record,
	} {
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), text) {
			t.Errorf("in place of %q: %v", text, err)
		}
	}
	if names, err := db.ListLogs(ctx, ""); err != nil || names != nil {
		t.Errorf("the failures have left %q, %v", names, err)
	}
}

func TestAFollowerThatStallsMissesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db := c.bankClient("a")
	const size, length = 200 << 10, 60 // far more than the client, the feed or a member keeps
	fill(t, db, "big", 1, 1, size)
	stalled := follow(t, c.bankClient("b"), "big", 0).yields(1, 1, size)
	fill(t, db, "big", 2, length, size)
	stalled.yields(2, length, size)
}

func TestARestoreNeverMixesTwoLogs(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, ctx, backup := c.bankClient("a"), bounded(t), filepath.Join(t.TempDir(), "backup")
	names := []string{"{r}grown", "{r}remade", "deleted"}
	for _, log := range names {
		must(t, db.Retain(ctx, log, client.Retention{Keep: 10, TTL: time.Hour}))
		fill(t, db, log, 1, 20, 1)
	}
	c.operate(0, "backup", backup)
	fill(t, db, "{r}grown", 21, 25, 1)
	must(t, db.DeleteLog(ctx, "{r}remade"))
	fill(t, db, "{r}remade", 1, 2, 5)
	must(t, db.DeleteLog(ctx, "deleted"))
	awaitRecords(t, db, "deleted", 0)

	c.operate(1, "restore", backup)
	c.operate(0, "restore", backup, "--existing", "keep")
	follow(t, db, "{r}grown", client.Oldest).yields(16, 25, 1)
	follow(t, db, "{r}remade", 0).yields(1, 2, 5)
	follow(t, db, "deleted", client.Oldest).yields(11, 20, 1)
	awaitRecords(t, db, "{r}", 1+10+1+2)

	c.operate(0, "restore", backup, "--existing", "overwrite")
	for _, log := range names {
		fill(t, db, log, 21, 21, 1)
		follow(t, db, log, client.Oldest).yields(12, 21, 1)
	}
	awaitRecords(t, db, "{r}", 2*(1+10))
}

func TestALogKeepsWhatItWasToldAndIsFollowedFromItsEnd(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, ctx, kept := c.bankClient("a"), bounded(t), client.Retention{Keep: 10, TTL: time.Hour}
	must(t, db.Retain(ctx, "l", kept))
	if names, err := db.ListLogs(ctx, ""); err != nil || len(names) != 1 {
		t.Errorf("the logs are %q, %v", names, err)
	}
	fill(t, c.bankClient("b"), "l", 1, 30, 1)
	if page, err := db.ReadLog(ctx, "l", client.Last(0), 0); err != nil || page.Retention != kept || page.Last != 30 || len(page.Entries) > 0 {
		t.Errorf("the end of the log: %v, %v", page, err)
	}
	follow(t, db, "l", client.Last(1000)).yields(21, 30, 1)
	live := follow(t, db, "l", client.Last(3)).yields(28, 30, 1)
	fill(t, db, "l", 31, 33, 1)
	live.yields(31, 33, 1)

	must(t, db.DeleteLog(ctx, "l"))
	fill(t, db, "l", 1, 30, 1)
	follow(t, db, "l", client.Last(1000)).yields(1, 30, 1)
}

func TestAnEntryHasItsWriterAndItsTimeThroughARestore(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, Secure: true})
	c.createBank()
	ctx, backup := bounded(t), filepath.Join(t.TempDir(), "backup")
	token, _ := theseus(t, "", "credentials", "token", c.Credentials(), "--subject", "ada", "--space", "bank", "--read", "", "--write", "")
	db := dial(t, c.Target(), client.WithCAFile(filepath.Join(c.Credentials(), "ca.pem")), client.WithToken(strings.TrimSpace(token))).Space("bank")
	fill(t, db, "{r}/chat", 1, 1, 1)
	entry, err, _ := follow(t, db, "{r}/chat", 0).next()
	if err != nil || entry.Writer != "ada" || time.Since(entry.Time).Abs() > 10*time.Minute {
		t.Fatalf("the entry is %+v, %v", entry, err)
	}
	forged := logs.Entry{Writer: "bob", Value: []byte("I give up"), Sum: api.Checksum([]byte("I give up"))}
	if _, err := db.Commit(ctx, client.RestoreLog("{r}/chat", 1, forged.Encode())); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a player restores an entry: %v", err)
	}
	c.operate(0, "backup", backup, "--prefix", "{r}/ch")
	must(t, db.DeleteLog(ctx, "{r}/chat"))
	c.operate(0, "restore", backup)
	if again, err, _ := follow(t, db, "{r}/chat", 0).next(); err != nil || !reflect.DeepEqual(again, entry) {
		t.Errorf("%+v is restored as %+v, %v", entry, again, err)
	}
}
