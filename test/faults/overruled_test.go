package faults

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// The last copies are orphans, and their keeper is paused. The operator is told so, and gives it up all the same.
func TestARecoveryLosesNothingOfAPausedKeeper(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	d := newDisaster(t, cluster.Options{Shards: 8})
	survivor, values := d.Servers()[0], map[string]string{}
	before := d.pinned(survivor)
	for _, name := range d.names(d.objects) {
		o, err := before.Get(bounded(t), name)
		must(t, err)
		values[fmt.Sprintf("lost+found/%s.%x", name, []byte(o.Version))] = string(o.Value)
	}
	d.strike(d.Servers()[1:]...)
	d.awaitNamed(survivor, d.objects)
	keeper := d.add(survivor.Region)
	survivor.Signal(syscall.SIGTERM)
	d.awaitHandedOn(survivor)
	other := d.add("b")
	d.add("c")
	d.lost = append(d.lost, survivor.ID())
	keeperID := keeper.ID()
	must(t, survivor.Remove())
	d.awaitNamed(other, d.objects)

	keeper.Pause()
	accept := func(lost ...string) (string, int) {
		return theseus(t, "", "recover", "--addr", other.Address, "--accept-data-loss", strings.Join(lost, ","))
	}
	// It succeeds at once only if the keeper has had no time to say what it keeps.
	if out, code := accept(d.lost...); code != 0 {
		if !strings.Contains(out, keeperID) {
			t.Fatalf("recover should ask for %s, and says: %s", keeperID, out)
		}
		eventually(t, "the recovery", func() error {
			if out, code := accept(append(d.lost, keeperID)...); code != 0 {
				return fmt.Errorf("it exits %d: %s", code, out)
			}
			return nil
		})
	}
	keeper.Resume()
	db := d.pinned(other)
	for name, want := range values {
		eventually(t, name, func() error {
			o, err := db.Get(bounded(t), name)
			if err == nil && string(o.Value) != want {
				t.Fatalf("%s has another value", name)
			}
			return err
		})
	}
	d.settle()
}
