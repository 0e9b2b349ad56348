package faults

import (
	"bytes"
	"strings"
	"testing"
)

// An acknowledged write is in an old disk's past, and on a disk that has its tag but can't read its value.
func TestACatchUpTakesATagThatNobodyCanRead(t *testing.T) {
	c, reboot := threeToReboot(t, 1)
	damaged, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	value := strings.Repeat("new-value ", 100)
	laggard.Kill()
	must(t, suspect.Snapshot())
	c.putKeyAt(damaged, value)
	for range 3 { // so that it isn't in the last commit
		_, err := c.pinned(damaged).Put(bounded(t), "other", []byte("x"))
		must(t, err)
	}
	reboot(damaged, suspect, laggard)
	must(t, suspect.Rollback())
	spoil := func(b []byte) []byte { return bytes.ReplaceAll(b, []byte(value), []byte("N"+value[1:])) }
	must(t, damage(spoil, segments)(damaged))
	c.boot(damaged, suspect, laggard)
	c.awaitCaughtUp(c.Servers()...)
	c.requireKeyUnavailable(laggard)
	c.putKeyAt(laggard, "newer")
	c.awaitKey(suspect, "newer")
}

// The command comes as soon as it is accepted, before the rebooted server is ready.
func TestAHastyRecoveryStillMergesTheSetAsideDisk(t *testing.T) {
	c, reboot := threeToReboot(t, 1)
	damaged, suspect, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	lost := damaged.ID()
	laggard.Kill()
	must(t, suspect.Snapshot())
	c.putKeyAt(suspect, "new")
	reboot(damaged, suspect)
	must(t, suspect.Rollback())
	must(t, damage(func(b []byte) []byte { return b[:0] }, checkpoints)(damaged))
	c.boot(laggard, damaged)
	c.requireKeyUnavailable(laggard) // and gossip gives the others up
	c.boot(suspect)
	eventually(t, "the recovery", func() error {
		_, err := c.pinned(laggard).Recover(bounded(t), []string{lost})
		return err
	})
	c.awaitKey(laggard, "new")
}

// A member with amnesia can't take part in the others' catch-up, and they are no majority without it.
func TestAmnesiaAfterAPowerCutWaitsForAnOperator(t *testing.T) {
	c, reboot := threeToReboot(t, 1)
	damaged, other := c.Servers()[0], c.Servers()[1]
	id := damaged.ID()
	_, err := c.pinned(damaged).Put(bounded(t), "a name to spoil", []byte("x"))
	must(t, err)
	reboot(c.Servers()...)
	forget(t, damaged, "a name to spoil")
	c.boot(c.Servers()...)
	c.requireKeyUnavailable(other)
	eventually(t, "the recovery", func() error {
		_, err := c.pinned(other).Recover(bounded(t), []string{id})
		return err
	})
	c.awaitKey(damaged, "old")
}
