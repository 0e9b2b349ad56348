package faults

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// The server that keeps the last copies is down during a recovery, which starts the shards empty.
func TestAKeeperThatMissedARecoveryIsNotClearedForWiping(t *testing.T) {
	if !*full {
		t.Skip("needs -full, as it waits for a recovery and two drains")
	}
	t.Parallel()
	d := newDisaster(t, cluster.Options{Shards: 8})
	survivor := d.Servers()[0]
	d.strike(d.Servers()[1:]...)
	d.awaitNamed(survivor, d.objects)
	keeper := d.add(survivor.Region)
	survivor.Signal(syscall.SIGTERM)
	d.awaitHandedOn(survivor)
	other := d.add("b")
	d.add("c")
	d.lost = append(d.lost, survivor.ID())
	must(t, survivor.Remove())
	d.awaitNamed(other, d.objects)
	id := keeper.ID()
	d.strike(keeper)
	eventually(t, "the recovery", func() error {
		if out, code := theseus(t, "", "recover", "--addr", other.Address, "--accept-data-loss", strings.Join(d.lost, ",")); code != 0 {
			return fmt.Errorf("it exits %d: %s", code, out)
		}
		return nil
	})
	d.add("a")
	if code := awaitVerdict(t, other, keeper.DataDir, "holds rescued copies"); code != exitKeepDisk {
		t.Errorf("status exits %d", code)
	}
	if code := awaitVerdict(t, other, id, "down during a recovery"); code != exitKeepDisk {
		t.Errorf("status of its id exits %d", code)
	}

	d.boot(keeper)
	d.settle()
	d.operate(0, "drain", keeper.Address)
	awaitVerdict(t, other, keeper.DataDir, "can be wiped")
	awaitVerdict(t, other, id, "can be wiped")

	// Nobody can have heard what a server was handed just before it died.
	last := d.add("a")
	d.settle()
	id = last.ID()
	d.strike(last)
	awaitVerdict(t, other, id, "has not drained")
	awaitVerdict(t, other, last.DataDir, "can be wiped")
}
