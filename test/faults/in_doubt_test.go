package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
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
	damaged.Kill()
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
	damaged.Kill()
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
}
