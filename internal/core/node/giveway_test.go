package node

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

func TestTheCatalogueOfTheSideThatGivesWayLoses(t *testing.T) {
	shared, late := catalogue.Entry{ID: 1, Era: catalogue.EraOfRecovery}, catalogue.Entry{ID: 9, Era: 7 * catalogue.EraOfRecovery}
	cfg := Config{GiveWay: rollback.Word{Recovery: 1, Spaces: 1}}
	cfg.ClusterConfig.Recoveries = rollback.Recoveries{{Top: 1, ID: 1, Spaces: 1}}
	cfg.Catalogue.Entries = []catalogue.Entry{shared, late}
	cfg.giveWay()

	chosen := catalogue.Catalogue{Entries: []catalogue.Entry{shared, {ID: 3, Era: 1}}}
	if _, overruled := chosen.Merge(cfg.Catalogue.Catalogue); overruled {
		t.Error("the chosen side loses its space")
	}
	if _, overruled := cfg.Catalogue.Merge(chosen); !overruled {
		t.Error("the side that gave way keeps its space")
	}

	chosen.Entries = chosen.Entries[:1] // it has made none
	for _, pair := range [][2]catalogue.Catalogue{{chosen, cfg.Catalogue.Catalogue}, {cfg.Catalogue.Catalogue, chosen}} {
		merged, overruled := pair[0].Merge(pair[1])
		want := catalogue.Catalogue{Entries: []catalogue.Entry{shared, {ID: late.ID}}}
		if overruled || !slices.Equal(merged.Encode(), want.Encode()) {
			t.Errorf("spaces that don't clash merge into %v, overruled=%v", merged, overruled)
		}
	}
}

// Both sides have recovered the first space, and one the default space too. Its word is printed, and then each makes a space.
func TestGivingWayGivesUpASpaceThatIsMadeAfterTheWord(t *testing.T) {
	shared := catalogue.Entry{ID: 1, Era: 1}
	ours := rollback.Side{Recoveries: rollback.Recoveries{{Top: 1, ID: 1, Spaces: rollback.SpaceBit(0) | rollback.SpaceBit(1)}}, SpaceIDs: []uint32{1}}
	theirs := rollback.Side{Recoveries: rollback.Recoveries{{Top: 2, ID: 2, Spaces: rollback.SpaceBit(1)}}, SpaceIDs: []uint32{1}}
	cfg := Config{GiveWay: ours.Recoveries.WayOut(theirs.Recoveries)}
	cfg.ClusterConfig.Recoveries = ours.Recoveries
	cfg.Catalogue.Entries = []catalogue.Entry{shared, {ID: 9, Era: catalogue.EraOfRecovery}}
	if _, obeyed := cfg.giveWay(); !obeyed {
		t.Fatal("the word is refused")
	}
	chosen := catalogue.Catalogue{Entries: []catalogue.Entry{shared, {ID: 3, Era: 2}}}
	if _, overruled := chosen.Merge(cfg.Catalogue.Catalogue); overruled {
		t.Error("the chosen side loses its space, and so sets its disks aside")
	}
}
