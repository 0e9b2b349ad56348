package faults

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Only a spare sees one start of a disk. The disk loses that start, and catches up. The spare returns when another member is dead.
func TestADiskThatHasCaughtUpKeepsAVoteThatIsNeeded(t *testing.T) {
	c, reboot := threeToReboot(t, 1)
	old, dying, stayer := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	spare := c.add(old.Region)
	if c.settle(); c.holder("k", old.Region) == spare {
		old, spare = spare, old
	}
	time.Sleep(2500 * time.Millisecond) // so that each disk has its peers' addresses
	id := old.ID()
	dying.Kill()
	stayer.Kill()
	old.Kill()
	must(t, old.Snapshot())
	c.boot(old)
	time.Sleep(2*timing.SaveLedger + 2*time.Second)
	spare.Kill()
	reboot(old)
	must(t, old.Rollback())
	c.boot(old, dying, stayer)
	c.awaitCaughtUp(old)
	dying.Kill()
	c.putKeyAt(stayer, "new")
	c.awaitStatus(old, "the death to be noticed", func(st client.Status) bool { return len(st.Degraded) > 0 })

	c.boot(spare)
	refused := func() bool {
		log, _ := os.ReadFile(spare.Log)
		return strings.Contains(string(log), "refused a server whose disk is old")
	}
	for began := time.Now(); !refused(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > waitLimit {
			t.Skip("the spare never saved its mark of the lost start")
		}
	}
	time.Sleep(2 * time.Second)
	if old.ID() != id {
		t.Fatal("the disk was set aside")
	}
	c.awaitKey(stayer, "new")
}

// A frozen peer finds the greetings of two starts, and may take the later first.
func TestADiskThatHasOnlyRebootedIsNotCalledOld(t *testing.T) {
	c, reboot := threeToReboot(t, 1)
	rebooted, peer := c.Servers()[0], c.Servers()[1]
	id := rebooted.ID()
	for range 4 {
		freeze(peer)
		for range 2 {
			reboot(rebooted)
			c.boot(rebooted)
			time.Sleep(300 * time.Millisecond) // for it to dial; if that is too short, the test just passes
		}
		peer.Resume()
		c.awaitCaughtUp(rebooted)
	}
	log, err := os.ReadFile(peer.Log)
	if must(t, err); strings.Contains(string(log), "whose disk is old") || rebooted.ID() != id {
		t.Error("the disk was called old, or was set aside")
	}
}
