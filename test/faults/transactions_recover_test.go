package faults

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// The home is destroyed under load, so the last transfers are only in the far copy's proposal.
func TestNoAcknowledgedTransactionIsLostWithItsHome(t *testing.T) {
	t.Parallel()
	d := &disaster{testCluster: start(t, cluster.Options{Servers: 6, Shards: 2, RTT: cluster.ThreeRegions})}
	d.operate(0, "space", "create", "bank", "--shards", "1", "--transactions", "--home", "a", "--survive", "region")
	b := startBank(d.testCluster)
	b.awaitProgress()
	d.retire(d.in("b")[0])
	b.awaitProgress()
	d.strike(d.in("a")...)

	at := d.Running()[0]
	d.acceptOnceGone(at)
	_, err := dial(t, at.Address).MoveSpace(bounded(t), "bank", "b")
	must(t, err)
	b.awaitProgress()
	for _, s := range d.Running() { // some have had watchers since before the recovery
		db := d.pinned(s).Space("bank")
		eventually(t, "the state of the place", func() error { _, err := db.GetPlace(t.Context(), "gold/{b}/"); return err })
	}
	b.stop()
	acked, _ := b.progress()
	b.checkBooks(d.pinned(at), acked)
}
