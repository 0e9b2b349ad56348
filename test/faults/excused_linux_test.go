package faults

import (
	"errors"
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/client"
)

// One disk has forgotten a write. The other that had it is named as lost to end the wait, is replaced, and then returns.
func TestEndingAWaitSavesWhatTheNamedServerBringsBack(t *testing.T) {
	c, reboot := threeToReboot(t, 1)
	named, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	lost := named.ID()
	laggard.Kill()
	must(t, suspect.Snapshot())
	c.putKeyAt(suspect, "new")
	reboot(named, suspect)
	must(t, suspect.Rollback())
	c.boot(laggard, suspect)
	c.awaitWaitFor(laggard, suspect, lost)
	eventually(t, "the recovery", func() error {
		_, err := c.pinned(suspect).Recover(bounded(t), []string{lost})
		return err
	})
	c.awaitKey(laggard, "old")
	_, err := c.Add(bounded(t), named.Region)
	must(t, err)
	db := c.pinned(laggard)
	eventually(t, "the replacement", func() error {
		if status, err := db.Status(bounded(t)); err != nil || !status.CopiesComplete {
			return fmt.Errorf("a copy is missing: %v", err)
		}
		return nil
	})
	c.boot(named)
	eventually(t, "the value to be saved", func() error {
		for name, err := range db.List(bounded(t), "lost+found/k.") {
			var o client.Object
			if err == nil {
				o, err = db.Get(bounded(t), name)
			}
			if err != nil || string(o.Value) == "new" {
				return err
			}
		}
		return errors.New("it is not in lost+found/")
	})
}
