package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A disk has a lock's value, but has lost its checkpoints and the commits that followed. So it
// can't show whether the lock was released, or was taken behind the survivor's back.
func TestARecoveryNamesWhatIsInDoubt(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1, RTT: nearRegions})
	all := c.Servers()
	db, damaged, lost := c.pinned(all[0]), all[2], all[1].ID()+","+all[2].ID()
	files := func(pattern string) []string {
		found, _ := filepath.Glob(filepath.Join(damaged.DataDir, "theseus.db", pattern))
		return found
	}
	_, err := db.Put(bounded(t), "lock", []byte("held"), client.IfAbsent())
	must(t, err)
	c.awaitEqualCopies([]string{"lock"})
	c.killOnceSynced(damaged)
	early := map[string][]byte{}
	for _, file := range files("*.log") {
		early[file], err = os.ReadFile(file)
		must(t, err)
	}
	c.boot(damaged)
	must(t, db.Delete(bounded(t), "lock"))
	eventually(t, "the tombstone to be collected", func() (err error) {
		for raise := (client.Raise{Floor: db.Clock(), Left: 1}); raise.Left > 0 && err == nil; time.Sleep(100 * time.Millisecond) {
			raise, err = db.RaiseVersions(bounded(t), raise) // which collects
		}
		time.Sleep(2 * time.Second) // or the raise's own tombstone would always be there
		for _, s := range all {
			if left := c.metric(s, "theseus_tombstones"); left > 0 {
				return fmt.Errorf("%v are left (%v)", left, err)
			}
		}
		return err
	})
	damaged.Kill()
	middle := files("*.log")
	c.boot(damaged)
	c.settle()
	_, err = db.Put(bounded(t), "later", nil)
	must(t, err)
	c.awaitEqualCopies([]string{"later"})
	c.killOnceSynced(damaged)
	all[1].Kill()
	for _, file := range middle {
		must(t, os.RemoveAll(file))
	}
	for file, data := range early {
		must(t, os.WriteFile(file, data, 0o600))
	}
	for _, file := range files("*.index") {
		must(t, os.Truncate(file, 0))
	}
	c.boot(damaged)
	eventually(t, "the survivor to know of the new server", func() error {
		status, err := all[0].Status(t.Context())
		if err == nil && len(status.Servers) < 4 {
			err = errors.New("it lists only the old ones")
		}
		return err
	})

	var said string
	eventually(t, "the recovery", func() error {
		var code int
		if said, code = theseus(t, "", "recover", "--accept-data-loss", lost, "--addr", all[0].Address); code != 0 {
			return errors.New(said)
		}
		return nil
	})
	t.Log(said)
	if _, err := db.Get(bounded(t), "lock"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("reading the released lock gives %v", err)
	}
	saved := regexp.MustCompile(`lost\+found/in-doubt/lock\.[0-9a-f]+\.\d+`).FindString(said)
	if saved == "" {
		t.Fatal("recover doesn't name the lock")
	}
	if o, err := db.Get(bounded(t), saved); err != nil || string(o.Value) != "held" {
		t.Errorf("%s has %q (%v)", saved, o.Value, err)
	}
	command := regexp.MustCompile(`copy-back .+`).FindString(said)
	if out, code := theseus(t, "", append(strings.Fields(command), "--addr", all[0].Address)...); code != 0 {
		t.Fatalf("%q exits with %d: %s", command, code, out)
	}
	if o, err := db.Get(bounded(t), "lock"); err != nil || string(o.Value) != "held" {
		t.Errorf("once it is copied back, the lock has %q (%v)", o.Value, err)
	}
}

func TestACopyBackKeepsTheExpiryAndOverwritesNothingUnasked(t *testing.T) {
	t.Parallel()
	c := startGameSpace(t)
	saved := rescue.InDoubt + reconfig.VersionedName("{a}/lock", register.Tag{Time: 7, Seq: 1}) + ".0"
	game := c.db.Space("game")
	_, err := game.Put(bounded(t), saved, []byte("ana"), client.TTL(time.Hour))
	must(t, err)
	copyBack := func(wantCode int, want string, flags ...string) string {
		t.Helper()
		out, code := theseus(t, "", append([]string{"copy-back", saved, "--space", "game", "--addr", c.Servers()[0].Address}, flags...)...)
		o, err := game.Get(bounded(t), "{a}/lock")
		if expires := 0 < o.TTL() && o.TTL() < time.Hour+time.Minute; code != wantCode || string(o.Value) != want || expires != (want == "ana") {
			t.Fatalf("it exits with %d, and the lock has %q for %v (%v): %s", code, o.Value, o.TTL(), err, out)
		}
		return out
	}
	copyBack(0, "ana")
	_, err = game.Put(bounded(t), "{a}/lock", []byte("bo"))
	must(t, err)
	stale := strings.Fields(regexp.MustCompile(`--if-version [0-9a-f]+`).FindString(copyBack(7, "bo")))
	_, err = game.Put(bounded(t), "{a}/lock", []byte("cy"))
	must(t, err)
	copyBack(0, "ana", strings.Fields(regexp.MustCompile(`--if-version [0-9a-f]+`).FindString(copyBack(7, "cy", stale...)))...)
}
