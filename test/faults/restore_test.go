package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

var restoreOptions = backup.Options{Parallel: 16, Timeout: waitLimit}

func backedUp(t *testing.T, db *client.Client) *backup.Backup {
	t.Helper()
	folder := filepath.Join(t.TempDir(), "backup")
	_, err := backup.Take(bounded(t), db, folder, "", restoreOptions)
	must(t, err)
	b, err := backup.Open(bounded(t), folder, nil)
	must(t, err)
	return b
}

// forestalled is a cluster in which an application writes each name just before the restore does.
type forestalled struct{ *client.Client }

func (c forestalled) Put(ctx context.Context, name string, value []byte, opts ...client.WriteOption) (client.Version, error) {
	if _, err := c.Client.Put(ctx, name, []byte("new")); err != nil {
		return nil, err
	}
	return c.Client.Put(ctx, name, value, opts...)
}

func TestARestoreKeepsWhatIsWrittenMeanwhile(t *testing.T) {
	t.Parallel()
	db := dial(t, start(t, cluster.Options{Shards: 2}).Target())
	_, err := db.Put(bounded(t), "player", []byte("from the backup"))
	must(t, err)
	b := backedUp(t, db)
	for _, existing := range []backup.Existing{backup.Keep, backup.Refuse} {
		must(t, db.Delete(bounded(t), "player"))
		out, err := b.Restore(bounded(t), forestalled{db}, existing, restoreOptions)
		must(t, err)
		if o, err := db.Get(bounded(t), "player"); string(o.Value) != "new" || out.Kept != 1 {
			t.Errorf("with --existing %s, the restore did %+v, and left %q, %v", existing, out, o.Value, err)
		}
	}
}

// versionsBeforeABackup writes objects in each way that there is, and deletes a lock again.
func versionsBeforeABackup(t *testing.T, db *client.Client) map[string]client.Version {
	versions := map[string]client.Version{}
	put := func(name string, opts ...client.WriteOption) {
		v, err := db.Put(bounded(t), name, []byte("v"), opts...)
		must(t, err)
		versions[name] = v
	}
	for i := range 8 {
		lock := fmt.Sprint("lock/", i)
		put(lock)
		must(t, db.Delete(bounded(t), lock))
		put(fmt.Sprint("plain/", i))
		created := fmt.Sprint("created/", i)
		put(created, client.IfAbsent())
		put(created, client.IfVersion(versions[created]))
	}
	return versions
}

// requireHigherVersions takes the locks, which the backup lacks, and compares every version.
func requireHigherVersions(t *testing.T, db *client.Client, before map[string]client.Version) {
	t.Helper()
	for name, old := range before {
		o, err := db.Get(bounded(t), name)
		if errors.Is(err, client.ErrNotFound) && name[0] == 'l' {
			o.Version, err = db.Put(bounded(t), name, nil, client.IfAbsent())
		}
		if must(t, err); bytes.Compare(o.Version, old) <= 0 {
			t.Errorf("the version of %s fell from %x to %x", name, old, o.Version)
		}
	}
}

func TestARestoreLowersNoVersion(t *testing.T) {
	t.Parallel()
	from := dial(t, start(t, cluster.Options{Shards: 2}).Target())
	before := versionsBeforeABackup(t, from)
	b := backedUp(t, from)
	for _, existing := range []backup.Existing{backup.Refuse, backup.Overwrite} {
		c := start(t, cluster.Options{Shards: 8})
		_, err := b.Restore(bounded(t), dial(t, c.Target()), existing, restoreOptions)
		must(t, err)
		for _, s := range c.Servers() { // the floor is on their disks
			s.Kill()
		}
		c.boot(c.Servers()...)
		c.settle()
		requireHigherVersions(t, dial(t, c.Target()), before)
		must(t, c.CloseKeepingLogs())
	}
}

// The old cluster's clocks were an hour fast, and so are the times in its versions.
func TestARestoreFromAFastClusterLowersNoVersion(t *testing.T) {
	t.Parallel()
	from := dial(t, start(t, cluster.Options{Shards: 2, Flags: []string{"--emulate-clock-error=" + time.Hour.String()}}).Target())
	versionsBeforeABackup(t, from)
	b := backedUp(t, from)
	to := dial(t, start(t, cluster.Options{Shards: 2}).Target())
	if out, err := b.Restore(bounded(t), to, backup.Refuse, restoreOptions); !errors.Is(err, backup.ErrLowerVersions) || out.Written > 0 {
		t.Errorf("the restore did %+v, and ended with %v", out, err)
	}
}

// stalled is a cluster whose puts take two seconds to arrive.
type stalled struct{ *client.Client }

func (c stalled) Put(ctx context.Context, name string, value []byte, opts ...client.WriteOption) (client.Version, error) {
	time.Sleep(2 * time.Second)
	return c.Client.Put(ctx, name, value, opts...)
}

func TestAStallInARestoreStretchesNoExpiry(t *testing.T) {
	t.Parallel()
	restoreThroughAStall(t, restoreOptions)
}

func TestAStallStretchesNoExpiryThoughVersionsMayFall(t *testing.T) {
	t.Parallel()
	opts := restoreOptions
	opts.LowerVersions = true
	restoreThroughAStall(t, opts)
}

func restoreThroughAStall(t *testing.T, opts backup.Options) {
	db := dial(t, start(t, cluster.Options{Shards: 2}).Target())
	earliest := time.Now().Add(time.Hour)
	_, err := db.Put(bounded(t), "login", nil, client.TTL(time.Hour))
	must(t, err)
	b := backedUp(t, db)
	latest := time.Now().Add(time.Hour)
	must(t, db.Delete(bounded(t), "login"))
	_, err = b.Restore(bounded(t), stalled{db}, backup.Refuse, opts)
	must(t, err)
	asked := time.Now()
	o, err := db.Get(bounded(t), "login")
	must(t, err)
	if late := o.Expires.Sub(latest) - time.Since(asked); late > 1500*time.Millisecond || earliest.Sub(o.Expires) > expirySlack {
		t.Errorf("it expires %v late", late)
	}
}

// The old cluster serves until the moment at which the restore begins.
func TestARestoreLowersNoVersionFromAfterTheBackup(t *testing.T) {
	t.Parallel()
	from := dial(t, start(t, cluster.Options{Shards: 2}).Target())
	to := dial(t, start(t, cluster.Options{Shards: 2}).Target())
	versionsBeforeABackup(t, from)
	b := backedUp(t, from)
	after := map[string]client.Version{}
	for _, name := range []string{"plain/0", "lock/0"} {
		v, err := from.Put(bounded(t), name, nil)
		must(t, err)
		after[name] = v
	}
	_, err := b.Restore(bounded(t), to, backup.Refuse, restoreOptions)
	must(t, err)
	requireHigherVersions(t, to, after)
}
