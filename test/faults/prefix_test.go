package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/ops/backup"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// putAll takes names and values in turn.
func putAll(t *testing.T, db *client.Client, pairs ...string) {
	t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		_, err := db.Put(bounded(t), pair[0], []byte(pair[1]))
		must(t, err)
	}
}

// wantObjects takes every object of a space, in the same form.
func wantObjects(t *testing.T, db *client.Client, pairs ...string) {
	t.Helper()
	var names []string
	for name, err := range db.List(bounded(t), "") {
		must(t, err)
		names = append(names, name)
	}
	objects, err := db.GetMany(bounded(t), names...)
	must(t, err)
	got, want := map[string]string{}, map[string]string{}
	for name, o := range objects {
		got[name] = string(o.Value)
	}
	for pair := range slices.Chunk(pairs, 2) {
		want[pair[0]] = pair[1]
	}
	if !maps.Equal(got, want) {
		t.Fatalf("the space has %.400s, and not %q", fmt.Sprintf("%q", got), want)
	}
}

func wantLastEntries(t *testing.T, db *client.Client, last map[string]int64) {
	t.Helper()
	for log, want := range last {
		if page, err := db.ReadLog(bounded(t), log, client.Last(0), 1); err != nil || page.Last != want {
			t.Errorf("the log %q ends at %d, and not %d: %v", log, page.Last, want, err)
		}
	}
}

func wantLines(t *testing.T, out string, lines ...string) {
	t.Helper()
	if want := strings.Join(lines, "\n"); !strings.Contains(out, want) {
		t.Errorf("the command printed\n%s\nwithout\n%s", out, want)
	}
}

// appendInTurn is fill for this client, which keeps no order among calls that are under way together.
func (g gameSpace) appendInTurn(log string, first, last int64) {
	for n := first; n <= last; n++ {
		fill(g.t, g.game, log, n, n, 1)
	}
}

// crowd puts more objects under a prefix than one transaction can name.
func (g gameSpace) crowd(prefix string, objects int) {
	for first := 0; first < objects; first += 100 {
		var steps []client.Step
		for i := range 100 {
			steps = append(steps, client.Put(fmt.Sprint(prefix, first+i), nil))
		}
		g.commit(steps...)
	}
}

func TestDeletingAPrefixClearsItsObjectsAndLogs(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	putAll(t, g.db, "l/1", "", "l/{a}/2", "", "m", "", "lost+found/saved", "")
	putAll(t, g.game, "l/1", "", "l/{a}/line\nbreak", "", "m/{a}", "")
	for _, log := range []string{"l/1", "l/{a}/chat", "m/{a}"} {
		g.appendInTurn(log, 1, 3)
	}
	for _, args := range [][]string{{"--prefix", ""}, {"--prefix", "l", "m"}, {"--prefix", "l", "--if-version", "01"}, {"m", "--dry-run"}} {
		wantLines(t, g.operate(1, append([]string{"delete"}, args...)...), "nothing was done")
	}
	wantLines(t, g.operate(0, "delete", "--prefix", "l", "--space", "game", "--dry-run"),
		"delete log l/1 --space game", "delete object l/1 --space game", "delete log l/{a}/chat --space game", `delete object "l/{a}/line\nbreak" --space game`,
		"This would delete 4. Nothing was changed.")

	g.crowd("l/{a}/", 300)
	wantLines(t, g.operate(0, "delete", "--prefix", "l", "--space", "game"), "Deleted 302 objects and 2 logs.")
	wantObjects(t, g.game, "m/{a}", "")
	wantLastEntries(t, g.game, map[string]int64{"l/1": 0, "l/{a}/chat": 0, "m/{a}": 3})

	wantLines(t, g.operate(0, "delete", "--prefix", "l", "--json"), `{"objects":2,"logs":0}`)
	wantObjects(t, g.db, "m", "", "lost+found/saved", "")
	g.operate(0, "delete", "--prefix", "lost+found/")
	wantObjects(t, g.db, "m", "")
}

func TestReplacingAPrefixMakesItAsTheBackupHasIt(t *testing.T) {
	t.Parallel()
	g, folder := startGameSpace(t), filepath.Join(t.TempDir(), "backup")
	putAll(t, g.db, "ada/name", "old", "ada/same", "old", "bob/name", "old")
	putAll(t, g.game, "ada/{bag}/gold", "old", "ada/{bag}/same", "old", "ada/{bag}/sword", "old", "bob/{bag}/gold", "old")
	g.appendInTurn("ada/{bag}/history", 1, 2)
	g.appendInTurn("ada/mail", 1, 2)
	g.appendInTurn("ada/{bag}/trimmed", 1, 2)
	g.operate(0, "backup", folder)

	putAll(t, g.db, "ada/name", "new", "ada/new", "new", "bob/name", "new")
	putAll(t, g.game, "ada/{bag}/gold", "new", "ada/{bag}/loot", "new", "ada/{chest}/loot", "new", "ada/new", "new", "bob/{bag}/gold", "new", "bob/{chest}/loot", "new")
	g.commit(client.Delete("ada/{bag}/sword"), client.Trim("ada/{bag}/trimmed", 1))
	g.appendInTurn("ada/{bag}/history", 3, 5)
	for _, log := range []string{"ada/{bag}/new", "ada/spam", "bob/{bag}/new"} {
		g.appendInTurn(log, 1, 1)
	}
	replace := func(status int, args ...string) string {
		return g.operate(status, append([]string{"restore", folder, "--existing", "replace"}, args...)...)
	}
	wantLines(t, replace(1), "needs a --prefix")
	wantLines(t, replace(1, "--prefix", ""), "--prefix is empty")
	wantLines(t, replace(1, "--prefix", "ada/{chest}"), "the backup has no object or log under that prefix")
	wantLines(t, replace(0, "--prefix", "ada/", "--dry-run"),
		"overwrite object ada/name", "delete object ada/new",
		"delete object ada/new --space game", "delete log ada/spam --space game",
		"overwrite object ada/{bag}/gold --space game", "overwrite log ada/{bag}/history --space game", "delete object ada/{bag}/loot --space game",
		"delete log ada/{bag}/new --space game", "create object ada/{bag}/sword --space game", "overwrite log ada/{bag}/trimmed --space game",
		"delete object ada/{chest}/loot --space game",
		"This would create 1, overwrite 4, delete 6, and write 3 again as they are. Nothing was changed.")

	wantLines(t, replace(0, "--prefix", "ada/", "--space", "game"), "Wrote 6, and deleted 5 that it lacks.")
	wantObjects(t, g.game, "ada/{bag}/gold", "old", "ada/{bag}/same", "old", "ada/{bag}/sword", "old", "bob/{bag}/gold", "new", "bob/{chest}/loot", "new")
	wantLastEntries(t, g.game, map[string]int64{"ada/{bag}/history": 2, "ada/mail": 2, "ada/{bag}/new": 0, "ada/spam": 0, "bob/{bag}/new": 1})
	follow(t, g.game, "ada/{bag}/history", client.Oldest).yields(1, 2, 1)
	wantObjects(t, g.db, "ada/name", "new", "ada/same", "old", "ada/new", "new", "bob/name", "new")
	replace(0, "--prefix", "ada/")
	wantObjects(t, g.db, "ada/name", "old", "ada/same", "old", "bob/name", "new")

	part := filepath.Join(t.TempDir(), "part")
	g.operate(0, "backup", part, "--prefix", "ada/{bag}")
	wantLines(t, g.operate(1, "restore", part, "--existing", "replace", "--prefix", "ada/"), "has only the names that start with")
}

func TestReplacingAPrefixDeletesWhatTheBackupHasOnlyAsExpired(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	const ttl = 3 * time.Second
	names := []string{"p/{a}/lock", "p/lock"}
	for _, name := range names {
		_, err := g.game.Put(bounded(t), name, nil, client.TTL(ttl))
		must(t, err)
	}
	putAll(t, g.game, "p/{a}/gold", "old")
	b := under(t, backedUp(t, g.db), "p/")
	putAll(t, g.game, names[0], "new", names[1], "new")
	eventually(t, "the backup's locks to expire", func() error {
		changes, err := b.Changes(bounded(t), g.db, restoreOptions)
		if kept := slices.DeleteFunc(changes, func(c backup.Change) bool { return c.Action == backup.Delete }); len(kept) != 1 {
			return errors.Join(err, fmt.Errorf("it would keep %v", kept))
		}
		return err
	})
	_, err := b.Restore(bounded(t), g.db, backup.Replace, restoreOptions)
	must(t, err)
	wantObjects(t, g.game, "p/{a}/gold", "old")
}

func TestAHalfReplacedPlaceIsClosedUntilItIsFinished(t *testing.T) {
	t.Parallel()
	g := startGameSpace(t)
	putAll(t, g.game, "{bank}/gold", "old")
	whole := backedUp(t, g.db)
	b := under(t, whole, "{bank}/")
	g.crowd("{bank}/", 300)
	restoreUntilSecondCommit(t, g, b)
	if mark, err := g.game.Get(bounded(t), space.RestoreMark("{bank}")); err != nil || len(mark.Value) == 0 {
		t.Fatalf("the place isn't closed: %v", err)
	}
	if _, err := b.Restore(bounded(t), g.db, backup.Keep, restoreOptions); !errors.Is(err, backup.ErrOtherRestore) {
		t.Errorf("a restore that deletes nothing: %v", err)
	}
	if _, err := under(t, whole, "{bank}/g").Restore(bounded(t), g.db, backup.Replace, restoreOptions); !errors.Is(err, backup.ErrOtherRestore) {
		t.Errorf("the restore of a part of the prefix: %v", err)
	}
	out, err := b.Restore(bounded(t), g.db, backup.Replace, restoreOptions)
	if must(t, err); out.Written != 1 || out.Deleted == 0 || out.Deleted >= 300 {
		t.Errorf("the rest of the restore: %+v", out)
	}
	wantObjects(t, g.game, "{bank}/gold", "old")
}

func under(t *testing.T, b *backup.Backup, prefix string) *backup.Backup {
	part, err := b.Under(bounded(t), prefix, nil)
	must(t, err)
	t.Cleanup(func() { must(t, part.Close()) })
	return part
}

// restoreUntilSecondCommit spoils every commit that a restore sends after its first has been answered.
func restoreUntilSecondCommit(t *testing.T, g gameSpace, b *backup.Backup) {
	var first atomic.Pointer[[]byte]
	db := dial(t, g.Target(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return editedConn{conn, func(req *pb.Request) {
			if name := slices.Clone(req.Name); req.Op == pb.Op_OP_COMMIT && !first.CompareAndSwap(nil, &name) && !slices.Equal(*first.Load(), name) {
				req.Steps[0].Name = nil
			}
		}}, err
	}))
	if _, err := b.Restore(bounded(t), db, backup.Replace, restoreOptions); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("the restore ends with %v", err)
	}
}
