package faults

import (
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func TestADarkSpaceDrivesNoClientFromItsServer(t *testing.T) {
	d := &disaster{testCluster: startWithHome(t, space.Zone)}
	db := dial(t, d.Target(), client.WithRegion("b"))
	d.strike(d.in("a")...)
	for range 4 {
		eventually(t, "a put in the default space", func() error {
			_, err := db.Put(bounded(t), "well", nil)
			return err
		})
		if _, err := db.Space(homedSpace).Put(t.Context(), "dark", nil); err == nil {
			t.Fatal("a put succeeded without its home")
		}
	}
	if moves := db.Stats().Moves; moves > 2 {
		t.Errorf("the client has left %d healthy servers", moves)
	}
}
