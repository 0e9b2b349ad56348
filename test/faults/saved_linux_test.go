package faults

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// awaitSaved waits for a version of "k" under "lost+found/" with this value, and returns its name.
func (c testCluster) awaitSaved(s *cluster.Server, value string) (saved string) {
	db := c.pinned(s)
	eventually(c.t, "the value to be saved", func() error {
		for name, err := range db.List(bounded(c.t), "lost+found/k.") {
			var o client.Object
			if err == nil {
				o, err = db.Get(bounded(c.t), name)
			}
			if saved = name; err != nil || string(o.Value) == value {
				return err
			}
		}
		return errors.New("it is not in lost+found/")
	})
	return saved
}

// A lone, damaged write displaces the object's acknowledged version twice. In between, an operator writes it and tidies up.
func TestASecondDisplacedVersionIsSaved(t *testing.T) {
	t.Parallel()
	witnesses := t.TempDir()
	c := start(t, cluster.Options{Shards: 1, RTT: farObserver, Env: []string{"RUNTIME_DIRECTORY=" + witnesses, "THESEUS_EAGER_TOMBSTONE_GC=false"}})
	acceptor, far, writer := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	saved := ""
	for _, value := range []string{"first", "second"} {
		c.putKeyAt(writer, value)
		if saved != "" {
			must(t, c.pinned(writer).Delete(bounded(t), saved))
		}
		c.awaitEqualCopies([]string{"k"})
		time.Sleep(2500 * time.Millisecond) // until the object is at rest
		far.Kill()
		lone := incompressible()
		if !c.putOnOne(writer, acceptor, map[string][]byte{"k": lone}) {
			t.Skip("the writer never made its offer")
		}
		c.boot(acceptor) // a start makes a checkpoint, so that the damage is not in the log's tail
		acceptor.Kill()
		c.spoilValues(acceptor, lone)
		files, _ := filepath.Glob(filepath.Join(witnesses, "*"))
		for _, file := range files { // as a reboot would
			must(t, os.RemoveAll(file))
		}
		c.boot(far, writer, acceptor)
		c.awaitCaughtUp(far, writer, acceptor)
		saved = c.awaitSaved(writer, value)
	}
}
